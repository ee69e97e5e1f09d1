# X28: accepting an older catalog lost older files

**Found by** an independent black-box test of backup and restore, run by a model.

**Symptom.** After a truncation that the catalog lacked, `--accept-older-catalog` moved both tapes away, and untouched files
became `LOST`. The same happened to files that the lost commits had archived and evicted, or repacked.

**Cause.** The command only made the tapes agree with the catalog, never the reverse.

**Fix.** It reads the headers of each changed tape. Recorded segments that are still there stay, erased ones are detached, and
verified new copies of the catalog's files are recorded, on an added tape too.

**Still open.** A copy that a later class migration wrote to another pool does not fit the file's recorded class, and is only
quarantined. Recording it needs the lost migration, and was not attempted.

**Cost.** The command reads each newly recorded copy once, and copies tapes that it used to move.

**Tests.** `tests/system/test_older_catalog.py`; `test_files_that_were_migrated_to_another_pool_later_stay` is expected to fail.
