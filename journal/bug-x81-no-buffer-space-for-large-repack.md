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

**No headroom covers every case.** No node has space for the file if each holds one large unarchived file, if pins and
unarchived files together fill it, or if the buffer was full before a node kept a headroom above 33%. Prevention would have to
refuse uploads in an idle cluster, or take the ingest floor or the recall share away for as long as one large file exists.

Such a repack now needs no buffer space. Once it is late and its files would fit nowhere even after the pending rewrites, the
leader gives its tape a streaming mount. That mount queues the rewrite of one segment at a time, and the write mount that claims the job
reads the records from the other drive's server. Both ends check each block, and the old copy stays until the new one is recorded,
as in any repack. Cost: two drives that wait for each other, a flush for each file, and one read for each copy.
The tests are `tests/system/test_segment_streams.py`, `src/scheduler/stream_demands_test.cc`, and the `two_drives` cases in
`tests/system/test_reclaim_progress.py`.

**Still open.** The same three cases in a pool with one usable drive, which are the `one_drive` expected failures. That drive
cannot read and write at once, no node may exceed its capacity, and neither an unarchived nor a pinned file may be evicted.
A repack also waits for buffer space if the file must be read from another tape, because its own copy is damaged. A stream from
that tape was not tried. The expected failure is `test_file_with_a_copy_on_another_tape_is_repacked_without_buffer_space`.

**Two defects of the streams,** found by an independent test of the fix, run by a model. Drives were counted by pool, so a stream could hold a
library's only drive for ever, without a writer, and starve its recalls. They are now counted by library. An only drive streams just
while no read or erase needs it and another library can take the rewrite, which then goes there. The tests are the two
`OnlyDriveOfALibrary` cases. Also, a tape streamed only the recall jobs that were on it, so a pool with one drive could hold up
another pool. A stream now sends its own copies wherever their jobs are. The test is
`test_copy_is_streamed_although_its_recall_job_is_in_a_pool_with_one_drive`.
The same test paused one end of a stream, which held the other's drive for `idle_timeout_s`. The writer now gives up after about a lease
timeout, and so does a reader that is asked to stop. An offered job is dropped once its stream has ended. The test is
`test_write_mount_ends_when_the_server_of_its_stream_is_paused`.

A second test by a model showed that a tape with only a damaged copy left then kept its library's only stream, because of the other
pool's recall job. Tapes with a recall job of their own now come first. The test is
`test_tape_with_nothing_to_send_leaves_the_stream_to_another`. Still open: while no such tape needs the stream, the damaged one is
remounted for it without progress, and can precede another tape whose jobs are in another pool.

That test also showed that steady recalls keep a library's only drive from streaming, even after the deadline, because
`can_add_stream` yields to every read there. This is still open, and no fix was tried. One must let the guarantee promote the stream
without again letting a stream that has no writer starve the recalls. The expected failure is
`test_only_drive_of_a_library_starts_with_an_overdue_stream`.
