# X79: rewrites toward a library that is down stop reclaim in other pools

**Found by.** An independent black-box test of the tape tier and the operator's commands, run by a model.

**How it showed.** With one library down, a repack or a migration filled the buffer's repack space. The healthy pool missed
its deadline with idle drives.

**Cause.** Files were read, and held in the buffer, whether or not their pool could be written. The repack of a tape's twin
also started with no usable drive.

**Fix.** The leader names the stalled pools. `reconcile_locked_files` records a file that only they need in
`deferred_rewrites` instead of queueing its read, its replica is evictable, and a sweep reconciles it when the pool returns.
One rule thus covers repacks, repairs and migrations. A replica of a file with a damaged copy stays held, so other repacks
then borrow the recall space. Cost, not measured: a file that is evicted during the outage is read twice, and each stall
reconciles all queued files once.

**Test.** `tests/system/test_reclaim_progress.py`, `tests/catalog/test_repack_admission.py` and
`src/scheduler/repack_starter_test.cc`.
