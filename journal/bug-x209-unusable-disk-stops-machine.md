# X209: one unusable replica store kept all nodes of its machine down

**Found by** a model that reproduced an unconfirmed lead from earlier testing.

**Symptom.** With a damaged `replicas/label`, or a shard directory that could not be listed, every `up` failed and stopped the other nodes.

**Cause.** The buffer node's disk had its identity, so the node exited instead of waiting. `up` knew no cause for that exit, and treated it as its own failure.

**Fix.** An `ftad` whose role fails to start with a disk error writes that to its alarm file, and `up` goes on if a write would succeed.
After an exit, `up` also probes the disks of buffer and backup nodes. Any other exit, as for a port in use, still fails `up` and stops what it started.

**Cost.** None.

**Test.** `test_unusable_replica_store_keeps_only_its_node_down`.

**Follow-up.** An independent test of the fix, run by a model, found that an I/O error on `node.lock` still failed `up`, because the node exits before its role starts.
After an exit, `up` now opens that file too. The test is `test_unusable_lock_file_keeps_only_its_node_down`.
