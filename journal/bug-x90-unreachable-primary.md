# X90: a member that accepted no connections was elected and kept leading

**Found by** an independent black-box test of the election, run by a model.

**Symptom.** Behind a firewall that dropped new connections, or after SIGTERM to its postmaster, a standby stayed healthy. It
won the next election, committed nothing, and never resigned.

**Cause.** Everything used connections that were already open. A primary also waited without limit for standbys that had not
caught up, on the assumption that any other primary would wait too.

**Fix.** `ServerWatchdog` pings every running PostgreSQL once a second, and the status carries the failures. A member that no
majority can reach is no candidate, and resigns. A server that rejects its own pings restarts. Resigning alone would not have
been enough: its promotion gives the member the highest position, which the others cannot fetch. That stall remains if the
firewall appears within 3 s before the election and the others are no caught-up majority; electing without that position
would give up the tolerance of an old disk.

**Review.** An independent test of the fix, run by a model, found a regression. With one of three members down, the unreachable primary
resigned although its open stream still committed, and the standby could not stream the remaining WAL. It now resigns only if the others can
elect without it. The same test reproduced the remaining stall, with all three running. A member now copies the WAL files through the
supervisor of a member whose PostgreSQL it cannot reach.
If the firewall blocks that port too, the source polls the members that cannot reach it for their requests, and posts the files to them. The election hears its
position over the same connections, so whenever it waits for that WAL, there is a way to fetch it.
`tests/system/test_member_firewall.py` has these cases.

**Cost.** Each server gets one unauthenticated connection a second from each member.

**Tests.** `test_server_that_rejects_new_connections_is_restarted`, `test_primary_to_which_no_member_can_connect_resigns`,
`MemberIsEligibleOnlyIfAMajorityCanConnectToIt`.
