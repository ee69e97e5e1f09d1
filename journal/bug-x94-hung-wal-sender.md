# X94: a hung WAL sender made an intact standby discard its copy

**Found by** an independent black-box test of the election, run by a model.

**Symptom.** The standby discarded its data and never rejoined. Commits stopped with the next fault.

**Cause.** The sender kept the standby's replication slot. `take_replication_slot` did not notice that it had failed to end
it, so the stall rule blamed the standby.

**Fix.** That function fails while the slot is in use, and a copy is discarded only after it has succeeded. `ServerWatchdog`
restarts the server whose sender hangs.

**Tests.** `test_standby_whose_wal_sender_hangs_rejoins_with_its_copy`.
