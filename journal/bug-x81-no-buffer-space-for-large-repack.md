# X81: a full buffer or one user's pins stop the repack of large files

**Found by.** An independent black-box test of the tape tier, run by a model.

**How it showed.** Files of 20% of a buffer node were never repacked once writes had filled the buffer, or one user had
pinned its share.

**Cause.** Repack's floor is 3% of a node. Only a file above 33% could take free bytes beyond the shared space, and ingest
left only 10%.

**Fix.** The leader announces the largest file on tape. Each node keeps that many bytes free as headroom, and repack may
take them from an unused floor. Under the guarantee, up to 35% of it also overrides the other floors. Cost: with files above
3% of a node, ingest can hold less than 90%, and at least its floor of 60%. Still open: a file above 40% does not fit beside
that floor. Taking the floor at all times would let one large file stop all writes. Such a repack, and one whose buffer was
full before the upgrade, waits until the buffer drains, which can need `fta tape add`; the alarm says so.

**Test.** `tests/system/test_reclaim_progress.py` and `src/buffer/space_ledger_test.cc`.

**A first version** kept the headroom at all times, and `test_archived_files_are_free_space` got 507 from a cluster with nothing
to reclaim. The leader now announces it only while there is reclaim work, a rewrite waits for a read, or a pool is short of
scratch tapes.

The announcement takes a plan and two heartbeats. The system test first filled its 1 MB buffer sooner than that (18 files, against
14 after 3 s), and failed; it now waits until the nodes report the headroom. A buffer that is full before it is in the open case above.

**That condition missed an outage,** as an independent review by a model showed. With one library down, the buffer filled
while there was nothing to reclaim, and a later delete in a healthy pool missed its deadline. The headroom now also applies
while some pools have no usable drive and others do. Test:
`test_buffer_that_fills_while_a_library_is_down_leaves_space_to_repack`.
