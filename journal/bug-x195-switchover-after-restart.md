# X195: a switchover was refused just after a member's restart

**Found by** the fixture of `tests/system/test_member_firewall.py`, which failed in one of its repeated runs.

**Symptom.** `fta cluster switchover` failed with `the other members cannot connect to its PostgreSQL`, although the member showed `standby`.

**Cause.** The members ping each other once a second. Their last ping had met the killed server, and the member had restarted and caught up within that second.

**Fix.** That refusal is retryable, and the command repeats its request for 5 s after a retryable error.

**Cost.** A switchover to a member that is down or unreachable fails 5 s later.

**Test.** `test_switchover_waits_for_a_new_ping_of_a_member_that_was_unreachable`.
