# X119: a copy that a crash had torn was recorded as the second replica

**Found by.** An independent black-box test of the core, run by a model.

**How it showed.** A node lost power between the rename and the sync of a repair copy. After its restart the torn file
counted as a replica, so no further copy was made, and one more disk failure lost the file.

**Cause.** The inventory had the catalog record every unrecorded replica of a file that is not safe on tape, and compared
only its length.

**Fix.** The inventory's first call records nothing. What stays in doubt and has no record is synced and read in full, and
only then offered again; a corrupt file is quarantined. That also covers a replica that was reported lost and not yet
quarantined. Syncing before the rename would not cover that, nor files that are already torn. After a read error the replica
is recorded and left to the repairer, because it may be the last one. Cost: each start reads the replicas whose records are
missing, before the node is ready.

**Test.** `test_torn_copy_does_not_count_as_a_replica` in `tests/system/test_buffer_disk_faults.py`.

**Regression.** An independent test of the fix, run by a model, added a stray file with the replica id of another. The node
then failed an assertion at every start. Now the file with the valid footer stays, and the other moves to `foreign/`. The test
is `test_file_with_the_replica_id_of_another_is_isolated` in `tests/system/test_foreign_media.py`.
