# X78: `tape repack` of several tapes deadlocks a pool

**Found by.** An independent black-box test of the tape tier, the operator's commands and the request history, run by a
model.

**How it showed.** The spare tapes filled with parts of every tape. None became scratch, and archival stopped in a pool that
was 30% live.

**Cause.** Only the leader's own repacks passed `RepackStarter`. The operator's command, a retirement and the restore of a
stale row set `is_repacking` directly, and nothing could stop a repack.

**Fix.** Commands set `is_repack_requested`, and the leader admits those tapes like any other. It also suspends the running
repacks that no longer fit, which covers restored rows, space that is lost later, and the state that the previous release
has left. A pool with no free byte cannot recover by itself without dropping a tape copy first, so its alarm gives the `fta
tape add` command; one tape suffices. Cost, not measured: with few spare tapes the repacks run one after another, and a
queued tape still takes writes.

**Test.** `tests/system/test_reclaim_progress.py`, `tests/catalog/test_repack_admission.py` and
`src/scheduler/repack_starter_test.cc`.
