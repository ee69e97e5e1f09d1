# X216: an unreadable sector of the primary's WAL stopped all requests

**Found by** an independent black-box test of the core, run by a model.

**Symptom.** One sector of the primary's current WAL segment returned EIO. Once both backup nodes had reconnected, no request was answered
until an operator ran `switchover`.

**Cause.** `pg_receivewal` streams a segment again from its start, and failed at that sector each time. The standbys were past it, so the probes
committed and the primary saw progress. The error in PostgreSQL's log only requested a verification pass, which reads no WAL.

**Fix.** Eight consecutive failed reads of WAL in a term, at one or two positions, impair the primary, as a full disk does: it resigns if the others can elect without it.
That also covers a segment that cannot be opened, and a timeline history. There is no time window, because a disk can take many seconds to fail a read.

**A regression.** The first version counted any two errors. An independent test of it, run by a model, failed 1% of the reads of WAL on all
members: the working primary resigned, and no stable one followed. The second version required four of the last 12 errors at one position. Another
such test met that with 4 to 6% of failed reads, because every retry begins at the start of the segment. Test: `WalReadErrors.*`.

**Cost.** The stall lasts for eight attempts of the streams. Errors that are frequent enough to fail all of them at two positions cause a failover.

**Still open.** A sole member, or a primary without which the others cannot elect, keeps leading, and commits wait. Nothing is lost. Not tried: a
backup node that resumes inside a segment, which `pg_receivewal` cannot do. The expected failure is the second test of `tests/system/test_unreadable_wal.py`.

**Test.** `test_primary_resigns_if_it_cannot_read_the_segment_that_a_backup_node_streams`, and `ServerLog.FindsUnreadableWal`.
