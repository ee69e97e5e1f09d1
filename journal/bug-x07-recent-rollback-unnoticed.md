# X7: a restore that lacked the last half second halted no node

**Found by** the project's own analysis of the catalog server.

**Symptom.** After a crash of all nodes just after a DELETE, and a restore without it, the file was served again.

**Cause.** A node saved its position only every `heartbeat_interval_s`.

**Fix.** A catalog call that has a request identity returns only once `node.json` has its position. Concurrent calls share a
write. The wait ends after 2 s, so that a hung disk does not withhold the answer to a committed request.

**Cost.** Each change that a client requests waits for one synced replacement of `node.json`.

**Tests.** `test_node_that_crashes_just_after_a_delete_halts_a_catalog_without_it`.
