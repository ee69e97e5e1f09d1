# X160: a migration waited for space for deleted files

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** The files that did not fit were deleted or moved out, but the migration stayed `waiting_for_space`. While they
existed, `pending_files` was 0.

**Cause.** Nothing recorded which files waited, so only new space ended the wait.

**Fix.** `files.waiting_migration_id` records them, and they count as pending. A migration with none left rescans its directory,
which also marks the files of a migration that waited before the upgrade.

**Cost.** One nullable column. Each rescan rewrites the rows of the waiting files, as before.

**Test.** `test_migration_finishes_once_its_waiting_file_is_deleted_or_moved_out`.
