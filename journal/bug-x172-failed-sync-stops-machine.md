# X172: a catalog disk that failed only at a sync kept all nodes of its machine down

**Found by** the model that fixed X159, as a limit of its probe.

**Symptom.** On an ext4 file system whose sparse image could not grow, as with thin provisioning, writes succeeded and `fsync` failed.
The member exited at its start, and `up` stopped the other nodes that it had started. A tape server survives this fault.

**Cause.** The launcher's probe only allocated space.

**Fix.** When a member, tape server or scheduler exits at its start, `up` repeats the probe with a write and a sync. If that fails,
it records the error for `cluster status` and goes on. The first probe does not sync, because a hung disk would then block `up`.

**Cost.** One sync after a failed start.

**Test.** `test_disk_that_fails_only_at_a_sync_keeps_only_its_member_down`.
