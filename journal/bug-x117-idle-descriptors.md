# X117: Idle connections exhaust a client's descriptors

**Found by.** An independent black-box test of the clients, run by a model.

**Symptom.** `fta put -r -j 256` to ten gateways that stalled in turn failed thousands of files with "Too many open files".

**Cause.** The pool kept up to 512 idle connections for each host, with no total limit.

**Fix.** A pool keeps at most a quarter of `RLIMIT_NOFILE`. Raising the soft limit was rejected, because the hard one can be
as low.

**Test.** `ClientTest.IdleConnectionsLeaveMostDescriptorsFree`.
