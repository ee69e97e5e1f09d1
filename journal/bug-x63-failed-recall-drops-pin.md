# X63: a failed second recall drops a pin

**Found by.** An independent black-box test of clients' histories, run by a model.

**How it showed.** A pinned file's node was down while its tape could not be loaded. Both returned, the request still said
`COMPLETED`, and the pin was gone.

**Cause.** `fail_stage_files` also ended the pins, which is right only for a deleted file.

**Fix.** Only the purge drops pins. The recall of a pinned file stays queued behind an unloadable tape. After six read
failures it ends, as before, until a request or a repair queues it again.

**Test.** `test_pin_outlasts_a_failed_second_recall` in `tests/catalog/test_read_errors_and_losses.py`.
