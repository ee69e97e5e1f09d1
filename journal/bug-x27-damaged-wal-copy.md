# X27: one damaged copy of the WAL cut a restore short

**Found by** an independent black-box test of backup and restore, run by a model.

**Symptom.** With one zeroed block in one of two backups, the restore lacked all later commits, with status 0.

**Cause.** The longest copy of each segment won, and no record was verified.

**Fix.** The restore follows the records, checks each one's page headers, back link and CRC, and takes it from any copy in which
it is intact. Intact records after the end are a gap, which is refused. `pg_waldump` was not used, because it cannot combine
copies or continue after damage. Damage to the very last records of every copy looks like the end of the WAL; the nodes then halt.

**Tests.** `test_restore_combines_wal_copies_that_are_each_damaged`, `Restore.CombinesCopiesThatAreDamagedInDifferentRecords`.
