# X144: a locked sequence or visibility map was checked only after a promotion

**Found by** the project's own review of the verification.

**Symptom.** After a crash under an exclusive lock, a member with a stale page of the table's sequence or visibility map was verified, and so could lead.

**Cause.** The comparison of locked relations read only the files of tables and indexes.

**Fix.** It also compares the value that a sequence's file has logged. The check of the structure reads a locked table's visibility map from its file, and compares it with the
flags of the pages that have not changed since the restartpoint.

**Cost.** One more restartpoint and one more read of the locked tables, in a pass that meets such a lock.

**Test.** `test_stale_visibility_map_or_sequence_under_a_lock_is_found_before_a_promotion`.
