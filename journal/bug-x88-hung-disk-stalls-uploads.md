# X88: one hung disk stalled small uploads through healthy nodes

**Found by.** An independent black-box test of the buffer, run by a model.

**How it showed.** With one node's file system frozen, uploads that had a replica there hung for over 60 s, with no alarm.

**Cause.** The node answered probes. Late syncs count only against other nodes' recent syncs, which a nearly idle cluster
lacks.

**Fix.** The node times each of its disk operations. While one is overdue by the limit of 15 s, the node raises an alarm,
says so in its probe answers, and is marked not ready, so it is treated as down. Cost: one such operation starts the copies
and recalls of a node failure.

**Test.** `test_small_uploads_leave_a_node_whose_syncs_hang` in `tests/system/test_buffer_disk_faults.py`.
