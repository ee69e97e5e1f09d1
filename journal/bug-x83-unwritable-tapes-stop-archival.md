# X83: two unwritable tapes stop a pool's archival

**Found by.** An independent black-box test that followed up earlier leads, run by a model.

**How it showed.** Write and erase mounts returned to two cartridges whose writes failed, and kept both healthy drives
suspended.

**Cause.** The choice of a write tape ignored failures, and every I/O error counted against the drive.

**Fix.** Write failures lower a tape's rank until it records a segment; an erase with nothing to erase proves nothing. A
failure counts against a drive only if the tape has not just failed in another, and one tape suspends a drive only once.
A first version counted three failures for each tape instead; a drive that only misread then escaped its suspension if a
write succeeded between them. Two bad drives could then pass a tape back and forth, so the scheduler avoids every drive
in which it has failed. An unwritable tape still counts as free space until it is retired or disabled.

**Test.** `tests/system/test_tape_progress.py`, `tests/catalog/test_tape_failures.py` and
`src/scheduler/tape_failures_test.cc`.
