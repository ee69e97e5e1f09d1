# X58: intact standbys were judged damaged after a clean restart

**Found by:** an independent black-box test of client histories, run by a model.

**How it showed:** Both standbys reported a lost commit and began to discard their data. A crash of the primary then stopped the service.

**Cause:** The check of `pg_xact` took a file's content for final below the last checkpoint's `next_xid`. A standby advances that field at each
replayed checkpoint, without writing `pg_xact`.

**Fix:** A file's content now only selects candidates. A commit is lost if the server itself calls an ended transaction aborted although it has a commit timestamp.
That check is part of each pass. Between passes the member reads the files through the page guard, which knows what was written.

**Test:** `test_standby_whose_last_restartpoint_is_a_shutdown_checkpoint_is_intact` in `tests/system/test_damage_verdicts.py`. The checker now reports any `false_damage_verdict`.
