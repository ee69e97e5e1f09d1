# X142: a status file that PostgreSQL had removed counted as lost

**Found by** the project's own review of the verification.

**Symptom.** `pg_commit_ts/NAME is missing or truncated`, and so a verdict of damage. It was shown by calling the library in that order, and never seen in a server.

**Cause.** No lock orders a backend's read of a timestamp and the vacuum that removes its file. A read after the unlink recorded the file again.

**Fix.** The read and the unlink of a status file take `flock`, and a read of an unlinked file records nothing.

**Cost.** Two system calls for each status page that is read from disk.

**Test.** `test_read_of_a_status_file_that_the_server_has_unlinked_is_no_damage`.
