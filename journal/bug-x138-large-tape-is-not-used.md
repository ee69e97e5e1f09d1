# X138: a large tape that is added to a full pool is not used

**Found by.** An independent black-box test of the core, run by a model.

**How it showed.** Each full pool of ten 10 MB tapes got one of 200 MB. New files still waited under `has no scratch tape for
new files`.

**Cause.** A write skips a tape unless all its free bytes are outside the repack reserve.

**Fix.** None has been tried. Filling the tape would leave the pool no space to repack it.

**Test.** `test_large_tape_takes_the_files_of_a_full_pool` in `tests/system/test_large_files_and_tapes.py`, an expected
failure.
