# X59: removed shared memory was judged damage

**Found by:** an independent black-box test of the host's environment, run by a model.

**How it showed:** Once PostgreSQL's files in `/dev/shm` were removed, as systemd does at a user's logout, members were damaged or unusable, and no failover ended.

**Cause:** Any missing file counted as damage. The supervisor's own connection still worked, so it restarted nothing.

**Fix:** A file error is damage only if it names a data file. The watchdog opens a session every 3 s, and restarts a server that cannot open its shared memory.
Since [X20](bug-x20-shared-memory-segments.md), those files exist only if `catalog_parameters` selects POSIX segments, so the test does.

**Test:** `test_members_without_their_shared_memory_files_are_restarted` in `tests/system/test_damage_verdicts.py`.
