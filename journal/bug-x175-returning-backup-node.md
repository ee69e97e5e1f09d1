# X175: moving the backup back to a former machine stopped commits, and then acknowledged them with no backup

**Found by** an independent black-box test of the operator's tools, run by a model.

**Symptom.** The only backup node moved to a second machine, and later back. `up` stopped the second machine's node at once, although it had
the only current backup. Writes got 504. After `replace-disk` they got 201 during the first base backup, and no directory could restore them.

**Cause.** A node's row in `base_backups` outlives its entry in the inventory, and was taken for a current backup.

**Fix.** An edit of the list ends the count of the dropped nodes only if a listed node has confirmed the commits so far. Otherwise they count until a
listed node reports a base backup in the chain that receives the WAL. A base backup in an earlier chain no longer suffices.

**Cost.** One more commit when a backup node starts its stream. A dropped node that kept running and is listed again ends the count only with
its next stream or base backup.

**Test.** `test_base_backup_from_before_a_node_was_dropped_does_not_replace_the_current_one` in `tests/system/test_backup_inventory.py`.

**Follow-up.** An independent test of that fix, run by a model, split the move into two edits: one lists the returning node, and the next drops the
current one. The outdated row still ended the count. An edit now relies on a listed node only while that streams. Test:
`test_returning_backup_node_that_has_not_run_does_not_replace_the_current_one_after_two_edits`.

**Still open.** An independent test of the fix, run by a model, found that a listed node with a base backup only in an earlier chain ends the count
while it streams into a linked chain: `record_backup_inventory` does not know `is_current`. A restore then needs the dropped node's directory. No fix has been tried.
