# X113: A revoked token acts through a gateway that was cut off

**Found by.** An independent black-box test of the clients, run by a model.

**Symptom.** Requests sent 10 s after a revocation to a partitioned or paused gateway read, replaced and deleted files once
the fault ended.

**Cause.** The gateway checked the token against a list of any age. The catalog call then waited for a session, and ran
before the list was reloaded.

**Fix.** A user's credential is accepted only once a heartbeat or a load that was sent in the last two heartbeat intervals
has confirmed the list; otherwise the request loads it first. This adds no call while heartbeats are answered. A deposed
primary still confirms its version until it resigns.

**Test.** `test_gateway_that_missed_a_revocation_loads_it_before_it_acts` in `test_revocation_timing.py`.
