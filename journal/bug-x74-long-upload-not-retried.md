# X74: a long upload gets no retry

**Found by.** An independent black-box test of the clients, run by a model.

**How it showed.** A connection broke after more than `--timeout` of steady progress, and `put` gave up at once.

**Cause.** Only downloads restarted the timeout.

**Fix.** An attempt that has sent more than any earlier one restarts it too. One that always fails at the same offset does
not.

**Test.** `test_timeout_counts_from_the_last_progress` in `tests/system/test_cli_uploads.py`.
