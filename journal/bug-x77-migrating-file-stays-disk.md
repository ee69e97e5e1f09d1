# X77: a migrating file stays `DISK` with all its copies

**Found by.** An independent black-box test that followed up earlier leads, run by a model.

**How it showed.** A file whose migration recorded a new copy before the copy of its own class could not be evicted
while the migration waited.

**Cause.** The test for completeness compared the number of all segments with the number of the class's pools.

**Fix.** It counts only the segments of the file's own class. A file that is already in this state is marked at its next
recorded copy, or when its migration ends.

**Test.** `tests/catalog/test_tape_failures.py`.
