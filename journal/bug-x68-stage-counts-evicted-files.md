# X68: `fta stage` reports evicted files as online

**Found by.** An independent black-box test of earlier leads, run by a model.

**How it showed.** Early pins expired during the wait, later recalls evicted those files, and the command exited 0.

**Cause.** `COMPLETED` is final, and does not say that the file is still on disk.

**Fix.** The command checks all localities at its end.

**Test.** `test_stage_fails_for_a_file_that_left_the_disk_again` in `tests/system/test_cli_outcomes.py`.

**Follow-up.** An independent test of the fix, run by a model, found that a file that was still pinned, but whose node was
down, gave status 1 and blamed the pin's lifetime. Such a file is recalled again, so it now gives status 75. Test:
`test_stage_is_retryable_while_a_pinned_file_is_offline` in `tests/system/test_cli_pins.py`.
