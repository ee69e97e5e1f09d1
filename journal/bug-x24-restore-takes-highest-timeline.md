# X24: a restore silently chose between two histories

**Found by** an independent black-box test of backup and restore, run by a model.

**Symptom.** After a restore from a stale backup, whose node then ran, a restore from all directories gave the stale catalog
again.

**Cause.** The highest timeline won, whatever its fork cut off.

**Fix.** The restore takes the highest timeline that has the last confirmation of every directory. If there is none, or two copies
have different intact records at one position, it refuses and lists the choices.

**Tests.** `test_restore_refuses_backups_that_have_confirmed_different_histories`,
`Restore.RefusesCopiesWithDifferentIntactRecords`.
