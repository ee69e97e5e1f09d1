# X94: a member with empty WAL files blocked a cold start

**Found by** an independent black-box test of the election, run by a model.

**Symptom.** Two intact members waited for its report without limit.

**Cause.** A server that cannot start reports the end of its WAL files, and finding no record was an error.

**Fix.** It reports as an empty member, and is cloned once there is a primary.

**Tests.** `test_member_without_wal_does_not_block_a_cold_start`.
