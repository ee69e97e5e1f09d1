# X35: a drained node stores an upload

**Found by.** An independent black-box test of the buffer, run by a model.

**How it showed.** A PUT had sent only its head. Both its nodes showed `drained`, then stored its only replicas.

**Cause.** `is_node_empty` counted replicas and used bytes, not open uploads. A gateway with a stale node list could also
register an upload on a node that was drained already.

**Fix.** `01_draining.sql`: open uploads count, and a registration or replacement on a draining node is refused, under a lock
that the start of a drain takes too. The gateway then reloads its node list and places the upload again, so the client sees
nothing. Cost, not measured: one shared advisory lock and one lookup of nodes for each batch of registrations.

**Test.** `tests/system/test_draining.py`.
