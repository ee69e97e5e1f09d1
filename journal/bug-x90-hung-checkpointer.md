# X90: a primary whose checkpointer hung kept leading

**Found by** an independent black-box test of recovery, run by a model.

**Symptom.** No member could be cloned, because a clone begins with a checkpoint.

**Cause.** Commits need no checkpointer, and only commits were watched.

**Fix.** `ServerWatchdog` wakes the checkpointer and each WAL sender, and restarts the server if one of them has not been
scheduled for 25 samples. A process that waits for the disk is left alone. A timeout for checkpoints would also have hit slow
ones.

**Cost.** A scan of the process table each second.

**Tests.** `test_member_is_cloned_although_the_checkpointer_of_the_primary_hangs`.
