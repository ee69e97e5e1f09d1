# X180: an edit of a machine's `directory` was applied while its nodes ran

**Found by** an independent black-box test of the operator's tools, run by a model.

**Symptom.** The operator made a first copy of a running machine's directory and edited the inventory. The periodic `up` started each node a second
time on the outdated copy. That fenced the running tape server, and the files archived since the copy became `LOST`.

**Cause.** `up` looked for running nodes only in the directory that the inventory now names.

**Fix.** A copy records the directory of its last `up`. `up` refuses to start while one of its nodes runs there. A new, empty directory needs no such
check, because no data disk is admitted without its identity.

**Test.** `test_copy_of_a_running_machines_directory_is_not_started` in `tests/system/test_pending_changes.py`.
