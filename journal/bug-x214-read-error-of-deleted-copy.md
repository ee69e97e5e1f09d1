# X214: a read error reported an intact deleted copy as overwritten

**Found by.** An independent black-box test of the core, run by a model.

**How it showed.** While a library's disk failed reads, `fta deleted-files --extract` and `deleted-copies` answered that the tape
"no longer holds" the file, with 404 and no retry.

**Cause.** The tape server took every failure to read the segment's header for an overwrite.

**Fix.** Only wrong or missing bytes count as one. Any other error is passed on, and an I/O error is retryable.

**Test.** `test_read_error_of_a_deleted_copy_is_retryable` in `tests/system/test_media.py`.
