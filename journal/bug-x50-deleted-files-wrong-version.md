# X50: `deleted-files` restores a replaced version

**Found by.** An independent black-box test of the operator's commands, run by a model.

**How it showed.** The delete of a directory also listed a version that had been replaced earlier, and the extraction gave
that one the real name.

**Cause.** A directory's files were all those of the batch whose parent it was.

**Fix.** Each batch records the delete time of each file, which every task of a purge already carried, and a delete lists
only the files with its own time. With several delete ids, the newest is now extracted first, and so gets the real name.

**Test.** `test_directory_does_not_list_a_version_that_was_replaced_before` in `tests/catalog/test_deleted_files.py`.
