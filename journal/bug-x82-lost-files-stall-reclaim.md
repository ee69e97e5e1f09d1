# X82: lost files stop the reclaim of healthy tapes

**Found by.** An independent black-box test of the tape tier, run by a model.

**How it showed.** Four tapes with one corrupt sole copy each kept their deleted files, and a fifth, healthy tape was never
repacked.

**Cause.** A repack that had only lost files left kept its slot and its reserved space for ever.

**Fix.** The sweep records each tape's `lost_bytes`. They reserve no space, a repack with nothing else holds no slot, and
the alarm names `fta lost`. The tape is also truncated after its last lost file, which erases the deleted files behind it
(`lost_prefixes.sql`).

**Still open.** Deleted files before a lost one. A write discards all that follows it, so the lost file must move first.
A segment that fails with I/O errors cannot be copied, yet can be intact at the next read (X32): no fix keeps both P1 and
the deadline. One with wrong bytes could be copied as it reads, but its checksum cannot show whether the drive or the tape
is wrong, so erasing the original can destroy an intact file too.

**Test.** `src/scheduler/repack_starter_test.cc`, `tests/catalog/test_lost_prefixes.py`, and
`test_deleted_file_after_a_lost_file_is_erased` in `tests/system/test_lost_files.py`, which recalls the lost file afterwards.
`tests/catalog/test_repack_admission.py` has the expected failure.

**A truncation in the grace period.** An independent test of the fix, run by a model, kept deleting files of the tape. It was
truncated but never erased: the leader started the repack of the prefix before the erase, that repack cannot finish, and a
repacking tape is not erased. A tape with `lost_bytes` is now erased first, and the sweep keeps that total while the tail
waits. The tests are `TapeWithLostFilesIsErasedBeforeItsNextRepack` and `tests/catalog/test_lost_prefixes.py`.

**A requested repack.** A review by a model found that `tape repack` or `tape retire` had the same effect, before or after the
truncation, and so had a file that was found lost only after it. A repack with only lost files left now always yields to a
pending tail, and a requested one restarts after the erase. The tests are `RequestedRepackOfOnlyLostFilesWaitsForTheErase`,
two in `tests/catalog/test_lost_prefixes.py`, and the second case of the system test.

**An unreadable trailer.** The drive checks the last trailer before it writes, so it refused to erase the tail after a lost file
whose trailer was damaged too, and reported the tape as lost. The check guards against an old disk's cartridge. It is now skipped
if the cartridge memory covers the end of data, and the last file is lost or a repack has just truncated the tape after it. The segment is never
overwritten. Cost: one index lookup for each mount, and such a mount no longer finds that damage. A tape whose trailer was already reported
before the upgrade, or whose memory is blank too, keeps its tail until the lost file is deleted; the expected failure is
`test_deleted_file_after_a_reported_trailer_is_erased`. The test of the fix is
`test_deleted_file_after_a_lost_file_without_its_trailer_is_erased`, which restores the bytes and recalls the file.

The first version let the erase mount report the loss, and ended it once the file's read had failed too. An independent test, run by a
model, showed that the report makes the whole prefix due for a repack, so the delete's age never cleared. That part was undone.
