# X74: the extraction of damaged copies exits 75

**Found by.** An independent black-box test of the operator's commands, run by a model.

**How it showed.** `deleted-files --extract` said that it can succeed later, although every copy was damaged.

**Cause.** Damage is found after the response has begun, and looks like a broken connection.

**Fix.** The tape server remembers it for 10 s, and gives the client's retry a permanent error. A file is retryable if any of
its copies is.

**Test.** `test_extraction_of_a_damaged_copy_is_not_retryable` in `tests/system/test_extraction.py`.

**Follow-up.** An independent test of the fix, run by a model, found that a damaged label still gave status 75, although the
copy was intact. The extraction used nothing of the label, and no longer reads it. Test:
`test_deleted_file_is_extracted_behind_a_damaged_label` in `tests/system/test_extraction.py`.
