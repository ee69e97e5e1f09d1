# X14: a member that could not start was never rebuilt while its supervisor kept restarting

**Found by** the project's history checker, in seeds 3323 and 6304.

**Symptom.** The member was cloned only after the restarts had ended.

**Cause.** The count of failed starts was in the supervisor's memory.

**Fix.** It is saved in `failed-starts.json` until the server has replayed its WAL or the copy is given up. A start that
stalls counts as ten.

**Tests.** `test_member_that_cannot_start_is_rebuilt_although_its_supervisor_keeps_restarting`.
