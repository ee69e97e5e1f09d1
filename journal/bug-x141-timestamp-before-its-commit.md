# X141: a commit timestamp reached the disk before its commit

**Found by** the project's own review of the verification.

**Symptom.** After a crash, an intact member reported that `pg_xact` lacked a commit. A sole member no longer led after its next restart.

**Cause.** PostgreSQL stores the timestamp before it flushes the commit record, and writes a page of `pg_commit_ts` without flushing the WAL first. The transaction then counts
as aborted, and has a timestamp.

**Fix.** The page guard flushes the WAL between its copy of such a page and the write. Every use of the timestamps as a second record of a commit relies on that order.

**Cost.** At most one WAL flush for each written page, which holds 819 transactions. Not measured.

**Test.** `test_crash_after_an_eviction_of_the_timestamp_of_an_unflushed_commit_is_no_damage`.
