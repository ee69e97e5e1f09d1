# X50: `deleted-files` omits files

**Found by.** An independent black-box test of the names and requests, run by a model.

**How it showed.** Some of many concurrent deletes listed no file, with status 0.

**Cause.** A batch was searched only if the delete's time lay before the start of the purge's statement. A purge also takes
deletes that commit while it runs. Files whose purge a dispute defers were omitted silently too.

**Fix.** Each batch records its latest delete time. Batches that 36844ca stored are searched with a margin of 60 s. Deferred
files are counted, and make the command fail after it has listed or extracted the others.

**Test.** `test_delete_that_begins_during_a_purge_transaction_is_listed` in `tests/catalog/test_deleted_files.py`.
