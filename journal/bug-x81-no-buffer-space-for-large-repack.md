# X81: a full buffer or one user's pins stop the repack of large files

**Found by.** An independent black-box test of the tape tier, run by a model.

**How it showed.** Files of 20% of a buffer node were never repacked once writes had filled the buffer, or one user had
pinned its share.

**Cause.** Repack's floor is 3% of a node. Only a file above 33% could take free bytes beyond the shared space, and ingest
left only 10%.

**Fix.** Each node keeps the size of the largest file on tape free as headroom, and repack may take it from an unused floor.
Under the guarantee, up to 35% of it also overrides the other floors. A headroom above 33% does not fit beside the floors.
One node keeps it, ahead of its ingest floor, and the others keep none. If every upload needs that node, one large file on tape
would then stop all concurrent writes, so there it applies only while a pool is short of scratch tapes, only some pools have
drives, or the guarantee is in force. Cost: with files above 3% of a node, ingest holds less than 90%. With files above 33% one
node gives ingest less than 60%, down to one file at a time; three equal nodes still give it 60% of their sum.

**Test.** `tests/system/test_reclaim_progress.py` and `src/buffer/space_ledger_test.cc`.

**Earlier versions.** The first kept any headroom on every node, and `test_archived_files_are_free_space`, with files of 44%,
got 507. The second kept it only while the leader saw reclaim work or a shortage of scratch tapes. An independent review by a
model showed that a library outage also fills the buffer, and the third added that condition.

**Such conditions come too late,** as one failure of `test_buffer_that_fills_while_a_library_is_down_leaves_space_to_repack` in CI
showed. The buffer can be full before the condition arises, or during the plan and two heartbeats that its announcement takes,
and then stays full. The test waits for a gauge, which is as old as the last heartbeat, so an earlier upload can satisfy it.
The failure did not recur in 76 plain runs, but did in 2 of 2 with a heartbeat during that upload and none until the buffer was full.
The headroom now applies at all times. A node also raises it in the step that frees an archived file's space, so no
announcement has to arrive first, and keeps it across a change of leader. Tests:
`test_buffer_that_fills_without_a_leader_leaves_space_to_repack` and
`test_restarted_nodes_get_the_headroom_while_there_is_nothing_to_reclaim`.

**Still open.** A repack waits for the buffer to drain if no node has space for its file despite the headroom:

- Every node holds one unarchived file that is larger than its capacity less the repacked file. Both files do not fit on the
  disk and the unarchived one must stay (P4), so the only prevention is to refuse that upload for as long as the other file
  exists, also in an idle cluster. `test_large_unarchived_file_leaves_space_to_repack` is the expected failure.
- Pins and unarchived files together fill every node. A pin is never revoked and ingest keeps its floor, so this lasts until
  the pins end. `test_pins_and_unarchived_files_leave_space_to_repack` is the expected failure. Not tried: a recall share that
  shrinks by the headroom, which would not help with the pins that were granted before the large file was written.
- For a file above 33%: the selected node was already full when it began to keep the headroom, and the others have
  filled too. `test_buffer_that_fills_without_any_drive_leaves_space_to_repack_files_of_half_a_node` is the expected failure.
