# X91: backup nodes never learned a member's new address

**Found by** an independent black-box test of the election, run by a model.

**Symptom.** Once the moved member led, nothing was acknowledged.

**Cause.** A backup node polled one address for each member name.

**Fix.** It polls every address that it learns.

**Tests.** `test_backup_nodes_follow_a_member_to_its_new_address`.
