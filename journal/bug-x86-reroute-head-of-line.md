# X86: recalls stay on a disabled tape behind 2,000 that cannot move

**Found by.** An independent black-box test of the tape tier, run by a model.

**How it showed.** Five recalls with a usable second copy stayed queued on a disabled tape.

**Cause.** Each call took the first 2,000 jobs of files with another copy, whether or not that copy could be read.

**Fix.** The call selects only jobs with a readable copy that is no less healthy. The cost: it looks up the segments of
every job of the tape's queue.

**Test.** `tests/catalog/test_tape_failures.py`.
