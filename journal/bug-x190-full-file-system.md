# X190: the status offers space that a buffer's file system does not have

**Found by.** An independent black-box test of the operator's tools, run by a model.

**How it showed.** The file systems were smaller than `buffer_capacity_bytes`, and full of unarchived files. Every PUT got
507 while the status showed 87% available and no alarm, so no alert could fire.

**Cause.** A node reported only what its ledger had left. The alarm for `ENOSPC` ends with the next small test write.

**Fix.** A node reads its file system's free space twice a second, on a thread of its own because that call can hang. It
reports at most that plus its evictable bytes, less its unwritten reservations. The figure thus falls before the first
refusal, and rises as soon as the file system gains space. The placement of uploads follows the figure. A node's own
admission is unchanged. Nodes that share a file system each count its free space.

**Cost.** Two `statvfs` calls a second on each buffer node.

**Test.** `test_available_space_follows_file_systems_below_the_capacity` in `tests/system/test_available_space.py`, and
`ReportsNoMoreSpaceThanTheFileSystemCanProvide` in `replica_table_test.cc`.

**Recalls and repacks.** A review by a model noted that their reported space still ignored the file system. The leader then
mounted tapes for files that could not be stored, and a repack could not fall back to a stream (X81). The same limit now applies to
every class. The test is `test_recalls_wait_and_repacks_stream_while_the_file_systems_lack_space`.
