# X123: a forward clock step emptied the quarantine

**Found by.** An independent black-box test of the core, run by a model.

**How it showed.** With the clock 8 days ahead for 8 s, a replica that had just been quarantined was unlinked.

**Cause.** A file's age was the wall clock less its `st_ctim`.

**Fix.** Ages grow with the monotonic clock while the node runs, and are saved every minute. Cost: downtime does not count,
and files that an earlier version quarantined start at age zero.

**Test.** `test_wrong_clock_does_not_empty_the_quarantine` in `tests/system/test_buffer_disk_faults.py`.
`KeepsQuarantineAgesOverARestart` checks that files still expire.
