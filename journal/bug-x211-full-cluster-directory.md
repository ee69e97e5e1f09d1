# X211: `up` starts no node while the cluster directory's file system is full

**Found by** a model that reproduced an unconfirmed lead from earlier testing.

**Symptom.** `up` fails with `No space left on device`, so a node that has exited stays down, even if its own disk has space.

**Cause.** `up` replaces `ftad.json` and `cluster.json`, which has the process ids, through temporary files.

**Fix.** If there is no space for the temporary file, an unchanged `ftad.json` stays as it is, and `cluster.json` is overwritten in place with one write.

**Cost.** That write is not atomic for a concurrent reader. A changed configuration, a first start, or a `cluster.json` that grows into another block still needs space,
as does any overwrite on a copy-on-write file system.

**Test.** `test_node_restarts_while_the_cluster_directory_is_full`.

**Still open.** The cases under Cost. That test has an expected failure for a changed configuration.

An independent test of the fix, run by a model, found that an unchanged inventory with a new modification time counts as a change too, because
`ftad.json` records that time. No fix has been tried.
