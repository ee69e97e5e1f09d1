# X68: `fta stage` reports evicted files as online

**Found by.** An independent black-box test of earlier leads, run by a model.

**How it showed.** Early pins expired during the wait, later recalls evicted those files, and the command exited 0.

**Cause.** `COMPLETED` is final, and does not say that the file is still on disk.

**Fix.** The command checks all localities at its end.

**Test.** `test_stage_fails_for_a_file_that_left_the_disk_again` in `tests/system/test_cli_outcomes.py`.
