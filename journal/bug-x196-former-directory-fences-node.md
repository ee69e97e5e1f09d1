# X196: `up` on a machine's former directory fenced its running nodes

**Found by** an independent test of X180's fix, run by a model.

**Symptom.** After a correct move of a machine's `directory`, `up` ran with the earlier inventory. The tape server on the outdated directory
fenced the running one, and the 20 files archived since the move became `LOST`.

**Cause.** Only a copy knows its original, so X180's check found nothing. `ftad` registered and scanned its tapes before it listened on its port.

**Fix.** `ftad` exits before it touches its disk or registers if another process listens on its port.

**Cost.** None. A backup node has no port, so this check does not cover it.

**Test.** `test_node_on_a_former_directory_does_not_fence_the_running_one` in `tests/system/test_pending_changes.py`.

**Follow-up.** An independent test of the fix, run by a model, found that `up` on the former directory ended a running backup node whose
`data_directory` lies elsewhere, and commits waited until it restarted. `attach_disk` registered the disk for the former directory, which fenced the
running node, before the second process failed to take `node.lock`. Every role now holds that lock while it registers its disk, and exits if
another process has it. The test has a case for this.
