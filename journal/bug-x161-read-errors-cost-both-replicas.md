# X161: read errors made two nodes quarantine both replicas of a file

**Finder:** an independent black-box test of the core, run by a model.

**Symptom:** reads on two buffer disks failed intermittently with EIO, and no stored byte changed. Both nodes quarantined
their intact replica of an unarchived file, which stayed `LOST` after the errors ended.

**Cause:** each node read the other's replica in full, and then reported its own as lost. The catalog removed both
records without a check. The test for a healthy tape copy had the same gap, and accepted a single copy that nothing had
ever read. Descriptor exhaustion is an `io_error` too, so it took the same path. An error with any other code, such as
ENOSPC, skipped the test for another copy.

**Fix:** only `corrupt` leads to `report_lost_replicas`. Every other error leads to `report_unreadable_replica`, which
decides under the file's lock. It needs the replica that the node has read to be still recorded and available, or the file
to be safe on tape, or a healthy tape copy that has been read back. Otherwise it requests that read-back, and the node
keeps the replica and tries again. Descriptor exhaustion can still cost a redundant replica, which is then copied again.

**Cost:** if the only replica of a file with an incomplete set of tape copies is unreadable, its recall waits for one
verify mount.

**Tests:** `test_concurrent_read_errors_do_not_cost_both_replicas` in `tests/system/test_buffer_disk_faults.py`, and
`tests/catalog/test_unreadable_replicas.py`.
