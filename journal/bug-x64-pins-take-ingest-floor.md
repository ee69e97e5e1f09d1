# X64: pins of cached files took a node's ingest floor

**Found by.** An independent black-box test of the buffer, and another of request histories, run by a model.

**How it showed.** After a stage request for files that one gateway had received, PUT got 507 with nothing waiting for tape.

**Cause.** The pin budget is one sum over all nodes, and a pin held the file's first replica, which is the gateway's. Only a
recall reserved space on a node.

**Fix.** A node whose pins exceed its recall limit passes the excess to nodes that report recall space, with a copy if they
have no replica. A check when the pin is granted was considered and not built: the catalog has no totals by node, and pins
also arrive when a pinned file is archived or another node fails. Limit: the floor returns within about a second plus the
time of the copies, not at once, and pins stay where they are while no node has recall space. Cost: two catalog calls, and at
most one copy, for each pin that moves.

**Test.** `tests/system/test_pin_placement.py` and `tests/catalog/test_pin_recovery.py`.
