# X98: one read-only disk kept a machine's nodes down

**Found by** an independent black-box test of backup and restore, run by a model.

**Symptom.** The buffer node exited at each start, and `up` then stopped all the others.

**Cause.** The disk had its identity, so it was admitted, and the first write failed.

**Fix.** A read-only disk is unavailable: its processes wait under the alarm. `up` skips a member, tape server or scheduler whose
own directory is read-only, and shows why.

**Tests.** `test_read_only_disks_keep_only_their_own_nodes_down`.
