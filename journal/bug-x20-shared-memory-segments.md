# X20: killed servers leave segments in `/dev/shm`

**Found by.** The project's own journal.

**How it showed.** `PostgreSQL.*` files stayed in `/dev/shm` after their servers were killed.

**Cause.** PostgreSQL keeps its dynamic shared memory in POSIX segments, which outlive their processes.

**Fix.** 16 MB of it is preallocated in the server's anonymous mapping, and the rest are files in the data directory. The
small System V segment that locks a data directory still stays until that directory's next start.

**Test.** `test_server_has_no_segment_that_a_kill_would_leave_in_dev_shm` in `tests/system/test_catalog_resources.py`.
