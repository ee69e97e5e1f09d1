# X83: a paused tape server stops a pool's archival

**Found by.** An independent black-box test of the tape tier, run by a model.

**How it showed.** A paused server held two partly written tapes. The library's other server tried the two locked
cartridges in turn, and never took a scratch tape.

**Cause.** The choice of a write tape ignored failures. The retry delay of 1 s was over long before the next load had
timed out.

**Fix.** A tape ranks after the scratch tapes while a server without a lease may hold it, or its last mount or write has
failed. From the fourth failure in a row its retry delay grows, and an alarm names it. The costs: a transient error
leaves a partly written tape unused until the pool has no other, and a tape that recovers can wait up to 16 mount
cycles.

**Test.** `tests/system/test_tape_progress.py`, `tests/catalog/test_tape_failures.py` and
`src/scheduler/tape_failures_test.cc`.
