# X10: one default backup node was silently asynchronous

**Found by** the project's own review of its defaults.

**Symptom.** With `backup_nodes = 1` in an inventory, a restore lacked acknowledged changes.

**Cause.** The default of `backup_is_synchronous` depended on the number of nodes.

**Fix.** It is always `true`.

**Cost.** Such a cluster acknowledges nothing while its backup node is down, unless the operator sets `false`.

**Tests.** `test_only_backup_node_is_synchronous_and_can_be_added_to_a_running_cluster`,
`Inventory.GetsTwoBackupNodesInDifferentDomainsAwayFromMembers`.
