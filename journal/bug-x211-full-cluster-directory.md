# X211: `up` starts no node while the cluster directory's file system is full

**Found by** a model that reproduced an unconfirmed lead from earlier testing.

**Symptom.** `up` fails with `No space left on device`, so a node that has exited stays down, even if its own disk has space.

**Cause.** `up` replaces `ftad.json` and `cluster.json`, which has the process ids, through temporary files.

**Still open.** No fix has been tried. The expected failure is
`test_node_restarts_while_the_cluster_directory_is_full`.
