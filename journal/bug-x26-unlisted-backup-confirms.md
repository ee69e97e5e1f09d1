# X26: a backup node that the inventory had dropped confirmed commits

**Found by** an independent black-box test of recovery, run by a model.

**Symptom.** With all listed backup nodes down, changes were acknowledged, and a restore from those nodes lacked them.

**Cause.** Any replication slot with the backup prefix counted.

**Fix.** Only the slots of the nodes in the catalog's list count. A running node that is not listed has an alarm.

An independent test of this fix, run by a model, found that an added host that took over the last backup node ended the backup at
once, and commits were acknowledged without any until that host had a base backup. Dropped nodes now count, and run, until then.

**Tests.** `test_backup_node_of_a_dropped_host_confirms_nothing`,
`test_dropped_backup_node_counts_until_a_listed_one_has_a_base_backup`.
