# X170: two operations on a hung buffer disk ended the node

**Found by** a review of the watchdog, run by a model.

**Symptom.** When the disk hung in a read of a replica that was still being written, or in the second open that a large read makes
for `O_DIRECT`, the watchdog ended the node. It should raise `the buffer disk hangs`, and go on serving from other nodes.

**Cause.** Neither was inside `HangDetector::watch_operation`, so each counted as a stalled request.

**Fix.** Both are, and so is the close of the partial file.

**Cost.** Two more lock acquisitions for each of those operations, not measured.

**Test.** `test_hung_read_of_a_partial_replica_stops_no_node` and `test_hung_open_for_direct_reads_stops_no_node`.

**Not a bug.** With a watchdog of 8 s, no node exited while `audit`, `repair-names`, `deletes`, `status` or `class migrate` waited 14 s
for a table lock, or while a deep audit waited 25 s for a disk or a tape.
