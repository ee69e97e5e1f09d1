# X26: `up` forgot a running node

**Found by** an independent black-box test of backup and restore, run by a model.

**Symptom.** After a new host had taken over a default backup node, the former one survived `down` and `kill`.

**Cause.** `up` rewrote `cluster.json` with only the inventory's nodes. Nodes of every role were affected.

**Fix.** `up` stops a dropped backup node. Any other dropped node stays in `cluster.json` while it runs, and its removal is a
pending change.

**Tests.** `test_up_stops_a_backup_node_that_another_host_has_taken_over`, `test_renamed_node_stays_known_until_it_is_stopped`.
