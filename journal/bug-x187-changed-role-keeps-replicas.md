# X187: the replicas of a buffer node counted after its role had changed

**Found by** an independent black-box test of the operator's tools, run by a model.

**Symptom.** An inventory entry kept its name and became a scheduler. Unarchived files had one real replica, and none was repaired.

**Cause.** `register_node` made every role but a buffer node ready, and the replicas of a ready node count.

**Fix.** A node that has recorded replicas is ready only as a buffer node that has reconciled them. Its registration starts their repair. The
replicas count again if the name returns to a buffer node with that disk.

**Test.** `test_replicas_of_a_buffer_node_do_not_count_while_its_name_has_another_role` in `tests/catalog/test_membership.py`.
