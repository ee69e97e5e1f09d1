# X197: the drives of a tape server stayed usable after its role had changed

**Found by** an independent test of X187's fix, run by a model.

**Symptom.** An inventory entry kept its name and became a scheduler. Its drive was still `up` and got the write mount, which never began.
Nothing was archived although other drives were idle, and there was no alarm.

**Cause.** A drive is usable while its node is alive, and only a tape server replaces its node's drives.

**Fix.** `register_node` deletes the drives of a node that registers with another role, as `fta node remove` does.

**Cost.** If the name returns to a tape server, its drives are up even if they had been set down.

**Test.** `test_drives_of_a_tape_server_are_removed_when_its_name_gets_another_role` in `tests/catalog/test_membership.py`.
