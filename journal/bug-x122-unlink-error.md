# X122: one failed unlink kept deleted files on disk, and stopped eviction

**Found by.** An independent black-box test of the core, run by a model.

**How it showed.** With one immutable replica, 29 other deleted replicas stayed on disk, and PUTs through the full node
waited 30 s each. There was no alarm, and the audit was clean.

**Cause.** A batch stopped at its first error and was retried in the same order. Its bytes counted as free, so no eviction
started.

**Fix.** Each replica has its own result. One that fails holds its bytes, is retried every second behind the others, raises
an alarm and is an audit violation. The trim of the quarantine had the same mistake.

**Test.** `test_unlink_error_keeps_no_other_deleted_replica` and `test_unlink_error_does_not_stop_eviction` in
`tests/system/test_buffer_disk_faults.py`.
