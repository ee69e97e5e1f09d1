# X220: a second switchover stopped commits for over 30 s

**Found by** the project's own history checker (seed 1), on a machine with an overloaded disk.

**Symptom.** A switchover began 2 s after the previous one, and failed with "elected, waiting for a quorum commit". Nothing was lost.

**Cause.** A former primary restarts and can need a rewind. The first one was still in crash recovery, which took 8 s, when the second
switchover deposed the next. The new primary then had no standby until one of them had saved a fallback copy and been rewound.

**Fix.** While the primary commits and the named member follows it, the command first waits for every member that answers to become a standby.
It proceeds after 30 s, because a member can stay in that state, and a switchover must remain possible then.

**Cost.** That wait. A member that is down or has stalled does not cause it.

**Test.** `test_switchover_waits_while_the_third_member_recovers` in `tests/system/test_catalog_election.py`.
