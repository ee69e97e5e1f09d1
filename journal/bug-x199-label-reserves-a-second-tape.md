# X199: an empty pool of two reclaimed tapes takes no new files

**Found by.** An independent review of the fix for X178, run by a model, on a cluster.

**How it showed.** Both tapes of a pool had been written and reclaimed. New files then waited without limit under `has no
scratch tape for new files (2 held back for repack)`. Commit 36844ca stalls in the same state.

**Cause.** The reserve is the capacity of the largest tape, but a reclaimed tape counted as free only after its label of 67
bytes. The reserve thus took 67 bytes of a second tape, and a write needs all free bytes of its tape outside the reserve.

**Fix.** A scratch tape counts in full, as a blank one always did.

**Test.** `test_pool_of_two_reclaimed_tapes_takes_new_files` in `tests/system/test_large_files_and_tapes.py`.
