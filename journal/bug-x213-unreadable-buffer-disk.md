# X213: recalls looped on a buffer disk that failed its reads

**Found by.** An independent black-box test of the core, run by a model.

**How it showed.** One of three buffer disks failed every read and accepted writes. Each recall landed on it, was quarantined
and was queued again. Files stayed unreadable and a repack missed its deadline, with no alarm for the node.

**Cause.** Only a failed write made a node refuse replicas, and placement prefers the node on the tape server's machine.

**Fix.** Before a node reports a bad replica, it writes a test block and reads it back from the disk. If that fails, it refuses
new replicas under the alarm of a failed write. The test that ends this state now reads its block back too. A disk that fails
only some reads keeps taking replicas between its failures.

**Cost.** One synced block for each attempt to report a bad replica.

**Test.** `test_disk_that_fails_its_reads_takes_no_replicas_until_it_reads_again` in `tests/system/test_buffer_disk_faults.py`.
