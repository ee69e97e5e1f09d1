# X138: a large tape that is added to a full pool is not used

**Found by.** An independent black-box test of the core, run by a model.

**How it showed.** Each full pool of ten 10 MB tapes got one of 200 MB. New files still waited under `has no scratch tape for
new files`.

**Cause.** A write skips a tape unless all its free bytes are outside the repack reserve.

**Fix.** None is possible without breaking P3. A write or an erase discards everything after its position (T1). So before
the first file of the large tape can be erased, every other file of the pool must be on another tape, or a file loses a required
copy. Any file can be deleted next, so the pool's live bytes must stay within the capacity of its other tapes plus that one
file, however large the added tape is. The pool does reach that capacity: the added tape becomes the spare, and releases the
small one. The alarm now says so and gives the size of the second tape, with which the first takes new files.

**Test.** In `tests/system/test_large_files_and_tapes.py`, `test_large_tape_takes_the_files_of_a_full_pool` stays an expected
failure: it needs 18 MB in a pool whose other tapes hold 12. `test_pool_with_one_large_tape_archives_only_what_it_can_reclaim`
shows the limit, the alarm and the remedy.
