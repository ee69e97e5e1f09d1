# X27: a damaged base backup hid the intact ones

**Found by** an independent black-box test of recovery, run by a model.

**Symptom.** One flipped bit failed the restore. Leaving that directory out lost its newer WAL.

**Cause.** Only the newest base backup was tried.

**Fix.** Each base backup of the directories' current chains is tried, from the newest.

**Tests.** `test_restore_skips_a_damaged_base_backup_and_uses_its_wal`.
