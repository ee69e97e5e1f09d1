# X26: a backup node that the inventory had dropped confirmed commits

**Found by** an independent black-box test of recovery, run by a model.

**Symptom.** With all listed backup nodes down, changes were acknowledged, and a restore from those nodes lacked them.

**Cause.** Any replication slot with the backup prefix counted.

**Fix.** Only the slots of the nodes in the catalog's list count. A running node that is not listed has an alarm.

**Tests.** `test_backup_node_of_a_dropped_host_confirms_nothing`.
