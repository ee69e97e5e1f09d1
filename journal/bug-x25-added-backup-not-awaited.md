# X25: backup nodes that were added to a running cluster were never waited for

**Found by** an independent black-box test of backup and restore, run by a model.

**Symptom.** With both new backup nodes dead, a PUT and a DELETE were acknowledged, and a restore lacked them.

**Cause.** Each member read the list of backup nodes at its own start.

**Fix.** The catalog holds the list with a version: the inventory's modification time, or the time of the `up` that changed the
list. `up`, each new primary and each backup node offer theirs, and the highest version stays. Rejected by reasoning: if the last
`up` won, a machine with an old inventory would end the waiting every 30 s.

**Cost.** Each term begins with one more commit. A machine whose clock is far ahead makes its list prevail until another inventory
has a later time.

**Tests.** `test_added_backup_nodes_count_after_a_failover_to_a_member_with_the_former_inventory`.
