# X217: after a restore from a stale backup, restoring the complete one halted the cluster again

**Found by** an independent black-box test of the operator's tools, run by a model.

**Symptom.** The catalog machines, each with a scheduler, were replaced and restored from a stale backup. The data machines halted that catalog,
as they should. After the restore of the complete backup the new schedulers halted it too, although no request had been served in between.

**Cause.** A scheduler without `node.json` joined the stale catalog and saved a position in its new term.

**Fix.** Migration 30 records whether a buffer or tape node has opened a session in a term, or an older catalog was accepted in it. That commit
precedes every request and every change of a replica or tape. Until then a scheduler saves the end of the last such term, which the complete backup
contains. If it cannot ask the catalog, it saves its exact position.

**Cost.** One row update for each term, and one call for each scheduler and heartbeat interval until that update.

**Limits.** The second halt remains, on purpose, if a buffer or tape node has joined the stale catalog. It also remains if a scheduler has lost its
connection to that catalog and was stopped before it returned. A restarted scheduler no longer detects the loss of a term that has only the
launcher's commits, such as `replace-disk`.

**Why the remaining halt is no bug.** Once a buffer or tape node has joined, the stale catalog can have confirmed requests and ordered unlinks or
tape writes that the complete backup lacks. That backup is then older than what the node has seen, and R7 requires the halt. A scheduler without a
connection cannot exclude such a join. The `commit` case of `test_complete_backup_after_a_stale_one` asserts the halt, and
[the manual](../docs/backup.md) says how to accept the restored catalog.

**Tests.** `tests/system/test_second_restore.py`, and the last test of `tests/catalog/test_terms.py`.
