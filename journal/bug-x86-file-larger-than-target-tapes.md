# X86: a file larger than the target tapes stops a migration silently

**Found by.** An independent black-box test of the operator's commands, run by a model.

**How it showed.** A 20 MB file migrated to a pool of 10 MB tapes. The migration stayed `copying` with no alarm, and a
retirement never ended.

**Cause.** Both checks added up bytes, although a file cannot span tapes.

**Fix.** Both also compare each file with the most free bytes of one tape. The migration waits under its alarm, and the
retirement is refused.

**Test.** `tests/catalog/test_migration_space.py`.
