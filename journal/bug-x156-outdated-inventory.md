# X156: a machine with an outdated inventory turned the synchronous backup off

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** A machine had received one edit of the backup nodes, and missed the next. Its `up` replaced the newer list, and a PUT
got 201 with all backup nodes down.

**Cause.** `compute_inventory_version` returned the current time whenever the list differed from that machine's previous one.

**Fix.** The version is the file's modification time, or the machine's previous version plus one if that is higher.

**Cost.** `--set backup_nodes`, or an earlier file, prevails only on the machine with the newest inventory, or after `touch`.

**Test.** `test_host_that_has_missed_the_last_edit_does_not_override_it`.
