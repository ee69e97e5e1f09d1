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

**Third part.** Another independent test, run by a model, found that a listed node with a base backup only in an earlier chain ended the count
while it streamed into a linked chain. A restore then needed the dropped node's directory. A review of all orders found four more: the listed node
was paused with an active slot and lacked commits; the dropped node had no base backup, but had alone confirmed commits in a linked chain; a node
ended the count before it had caught up, or before its base backup had its final name; and a new chain was linked to a node that no longer counted.

**Cause.** The catalog inferred a current backup from rows and slots, which only the node itself knows.

**Final fix.** It replaces both earlier ones. An edit ends no count, unless the list becomes empty. A listed node whose current chain has a published
base backup calls `release_former_backup_nodes` at each poll. That ends the count only once the node's slot has all flushed WAL, under a lock that
holds back confirmations. A chain is linked only to nodes that count.

**Cost.** One connection and five short queries a second for each backup node, and a shared advisory lock for each confirmation. Answers wait
once for the listed node's lag, at most about a second for each attempt. `up` waits up to 3 s for the count of a dropped node of its machine to end.

**Tests.** The last six in `tests/system/test_backup_inventory.py`, which include a crash before the rename and a failover during the release. Three
earlier tests now wait for a base backup or for the end of the count.

An independent black-box test of the operator's tools, run by a model, also found the case of the paused node. Its script passes with the final fix.
