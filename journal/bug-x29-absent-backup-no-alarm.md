# X29: backup nodes that never started raised no alarm

**Found by** an independent black-box test of access and monitoring, run by a model.

**Symptom.** Uploads were acknowledged without any backup, and no alarm or metric showed it.

**Cause.** The status knew only the nodes that had registered.

**Fix.** It lists the catalog's backup nodes. One that has not registered has an alarm and an infinite age.

**Tests.** `test_backup_node_that_has_never_started_raises_an_alarm`.
