# X124: one damaged inode kept a node from starting

**Found by.** An independent black-box test of the core, run by a model.

**How it showed.** The node exited with `Structure needs cleaning`, so none of its replicas was served.

**Cause.** The inventory failed at the first `stat` error, and at the first partial file that it could not unlink.

**Fix.** Such a replica gets its recorded size and goes to the repairer, like any read error: it is reported lost only once
the file has another copy. A partial file that cannot be unlinked is logged.

**Test.** `test_node_starts_with_a_replica_that_fails_stat` and `test_stat_error_does_not_cost_the_last_replica` in
`tests/system/test_buffer_disk_faults.py`.
