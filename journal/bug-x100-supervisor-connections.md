# X100: Anonymous connections fill a supervisor

**Found by.** A lead from reading the code in an independent black-box test, run by a model; its test confirmed it.

**Symptom.** With 1,280 idle connections open, the supervisor answered no new caller.

**Cause.** Connections without a credential counted against the same limit, and could idle for 60 s.

**Fix.** At the limit, a new connection replaces the oldest one on which no request has succeeded.

**Test.** `test_idle_connections_do_not_lock_members_out_of_a_supervisor` in `test_unauthenticated_peers.py`.
