# X113: A revoked token acts through a gateway that was cut off

**Found by.** An independent black-box test of the clients, run by a model.

**Symptom.** Requests sent 10 s after a revocation to a partitioned or paused gateway read, replaced and deleted files once
the fault ended.

**Cause.** The gateway checked the token against a list of any age. The catalog call then waited for a session, and ran
before the list was reloaded.

**Fix.** A user's credential is accepted only once a heartbeat or a load that was sent in the last two heartbeat intervals
has confirmed the list; otherwise the request loads it first. This adds no call while heartbeats are answered.

**Test.** `test_gateway_that_missed_a_revocation_loads_it_before_it_acts` in `test_revocation_timing.py`.

**The first fix was incomplete.** An independent test of the fix, run by a model, cut off a gateway together with
the primary. The deposed primary answered heartbeats from memory until it resigned, and 31 DELETEs sent up to 5.7 s after the
revocation succeeded when the partition ended. An answer now has the age of the quorum commit that read its version, which
the node subtracts. Cost, not measured: the primary runs `load_membership` four times a second, not once. Test:
`test_heartbeat_of_a_primary_with_an_outdated_version_confirms_nothing`.
