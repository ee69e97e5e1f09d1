# X15: with three members, commits stop if one restarts while another is down

**Found by** the project's own analysis of the election.

**Symptom.** The restarted member waits for both others.

**Cause.** It can have an old disk, and have forgotten a vote that only the absent member knows of (rule 2).

**Fix.** None, by decision: it would end the tolerance of an old disk. Five members have no such stall.

**Tests.** `test_three_members_commit_while_one_restarts_and_another_is_down`, an expected failure.
