# X16: a full catalog disk made PostgreSQL panic repeatedly

**Found by** the project's fault campaigns (availability.md).

**Symptom.** PostgreSQL restarted, received WAL, and panicked again, for as long as the disk was full.

**Cause.** The supervisor restarted it at once, whatever the cause.

**Fix.** After PostgreSQL has exited, the member does not follow the primary while less than 16 MiB are free, and shows that
cause. A full primary resigns (X90). The stall rule still applies, because a clone is the only way to free a disk that the
copy itself has filled. The other parts of this entry, a slow primary and the 45 s for a hung backend, are matters of speed,
and are unchanged.

**Tests.** `test_server_that_has_failed_on_a_full_disk_stays_down_until_there_is_space`.
