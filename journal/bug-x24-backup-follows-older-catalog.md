# X24: a backup node followed a catalog that lacked its confirmed WAL

**Found by** an independent black-box test of backup and restore, run by a model.

**Symptom.** Only a lagging standby's disk survived, and it led. The backup node followed its timeline, and the restore then
dropped acknowledged commits with status 0.

**Cause.** The node compared the catalog only with its `node.json`, which changes only when the node itself calls the catalog. Its
WAL did not show which records had been acknowledged, and every failover can drop some that were not.

**Fix.** After a quorum commit and before the answer, the primary writes the term and position to the WAL, and the answer waits
for that record. Before each stream the node finds the last such confirmation in its WAL, and opens a catalog session with it, so
the usual check halts the cluster. Rejected by reasoning: halting on any commit beyond a fork would halt after ordinary failovers,
and asking the primary for the quorum's position leaves a window before a crash.

**Cost.** With a synchronous backup, answers wait for one more WAL flush on the primary and on the backup node, shared by
concurrent calls. WAL of earlier releases has no confirmations.

**Tests.** `test_backup_node_halts_a_catalog_that_lacks_wal_that_it_has_confirmed`.
