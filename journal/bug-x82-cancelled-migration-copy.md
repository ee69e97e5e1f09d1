# X82: a cancelled migration's copy blocks its tape

**Found by.** An independent black-box test of the operator's commands, run by a model.

**How it showed.** While an old copy was on a disabled tape, the tape with the new copy was never reclaimed.

**Cause.** The new copy is rightly kept until the old ones are usable. `list_missing_copies` listed only the copies of the
file's class and final class, so no repack moved it.

**Fix.** A copy on a repacking tape counts as missing, whatever its pool.

**Test.** `tests/catalog/test_migration_space.py`.
