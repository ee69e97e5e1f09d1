# X28: accepting an older catalog lost older files

**Found by** an independent black-box test of backup and restore, run by a model.

**Symptom.** After a truncation that the catalog lacked, `--accept-older-catalog` moved both tapes away, and untouched files
became `LOST`. The same happened to files that the lost commits had archived and evicted, or repacked.

**Cause.** The command only made the tapes agree with the catalog, never the reverse.

**Fix.** It reads the headers of each changed tape. Recorded segments that are still there stay, erased ones are detached, and
verified new copies of the catalog's files are recorded, on an added tape too.

A copy that a later class migration wrote to another pool is recorded like one of a cancelled migration, so it stays until the
copies of the file's recorded class have been rewritten. A first version left the loss of the erased tapes to the next library scan,
and the scheduler dropped the only real copy before that; the command now records those losses itself.

**Cost.** The command reads each newly recorded copy once, and copies tapes that it used to move.

**Tests.** The `test_files_*` tests of `tests/system/test_older_catalog.py`.
