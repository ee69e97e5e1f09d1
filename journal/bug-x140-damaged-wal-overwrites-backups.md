# X140: the primary's damaged WAL page overwrote the backup nodes' intact copies

**Found by** an independent test of the fix of X118, run by a model.

**Symptom.** A page of the primary's current segment was zeroed after both backup nodes had received it, and they reconnected. No alarm was
raised. After the loss of all members, the restore refused a gap, and every later commit was lost.

**Cause.** `pg_receivewal` streams from the start of its partial segment, and overwrites it. The fix of X118 covered only the standbys.

**Fix.** Before each stream, a backup node compares the hash of what it has of that segment with the primary's. If they differ, it saves its
own in `chain-N/copy-HASH/`, and the restore takes each record from any intact copy. Starting a new chain was rejected: with one backup node,
commits would wait for a base backup, also after a power loss that tears the segment's unsynced end. Damage that appears between the comparison
and the transfer of the same page is not noticed.

**Cost.** Both sides hash up to 16 MiB at a reconnection. After a failover the new timeline's segment is empty, so nothing is hashed.

**Test.** `test_restore_has_every_file_after_a_damaged_wal_page_was_streamed_again`.
