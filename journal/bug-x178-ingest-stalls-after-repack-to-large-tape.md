# X178: a nearly empty pool takes no new files after a repack

**Found by.** An independent review of the fix for X12, run by a model, on a cluster.

**How it showed.** A pool had tapes of 2 and 2.2 MB. A repack moved its only file, of 100 kB, to the larger one. New files
then waited under `has no scratch tape for new files`. Commit 36844ca stalls in the same state.

**Cause.** A write needs all free bytes of its tape outside the reserve. The larger tape never has that, and its file reserved
100 kB of the smaller one.

**Fix.** If new files wait in such a pool, the leader repacks the tape that exceeds all others together, provided that its
files fit on the others. It is then the spare again. Cost: a delete can cause a second repack.

**Test.** `test_pool_of_two_unequal_tapes_takes_new_files_after_a_repack` in `tests/system/test_large_files_and_tapes.py`.
