# X30: files were archived to a cartridge that had left the library

**Found by** independent black-box tests, run by a model.

**Symptom.** The file of a loaded tape was moved away. The drive kept writing to it, and the new files were reported as
archived, evicted and lost.

**Cause.** The drive noticed only an unlinked file (`st_nlink`), and a mount of the loaded tape never opened it again.

**Fix.** Every write, erase and flush checks that the library's path still names the open file. A mount of a loaded tape
that fails this check loads it again. Cost: one `stat` for each drive command that writes.

**Test.** `test_no_file_is_archived_to_a_loaded_cartridge_that_left_the_library` in
`tests/system/test_copy_evidence.py`, and `FlushFailsAfterTheTapeFileIsMovedOrReplaced` in
`src/tape/removed_cartridge_test.cc`.
