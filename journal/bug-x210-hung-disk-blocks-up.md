# X210: a hung disk blocked `up`

**Found by** a model that reproduced an unconfirmed lead from earlier testing.

**Symptom.** While the directory of a stopped tape server hung, `up` did not return or start the later nodes. It held the lock that `down` needs.
The hang was injected with a preloaded library.

**Cause.** The launcher probed the directory of a stopped catalog member, tape server or scheduler in its own thread, without a timeout.

**Fix.** A child process makes the probe. After 5 s the node is started regardless, and waits for the disk by itself.

**Cost.** One fork for each probe. A hung cluster directory still blocks every command. A process in uninterruptible sleep makes `down` fail after 60 s.

**Test.** `test_hung_disk_does_not_block_the_start_of_other_nodes`.

**Follow-up.** An independent test of the fix, run by a model, found that with TLS `up` blocked while it copied the certificates to a running member's hung disk.
A child process now copies them. After 20 s `up` fails, and the nodes that it started keep running. The test is
`test_hung_disk_of_a_running_member_does_not_block_up_under_tls`.

**Still open.** The launcher reads without a timeout the directory of a running backup node, and `node.lock` and `node.json` after a node has
exited during its start. The latter is known only from the code. Expected failure: `test_hung_disk_of_a_running_backup_node_does_not_block_up`.
