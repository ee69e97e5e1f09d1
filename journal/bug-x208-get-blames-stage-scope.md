# X208: `fta get` asks for `storage.stage` while an unarchived file is offline

**Found by.** An independent black-box test of the clients, run by a model.

**Symptom.** With a read-only token and both nodes of the file down, the status was 1 instead of 75.

**Cause.** GET answered `not_on_disk`, although the file had no tape copy to recall.

**Fix.** It answers `unavailable` for such a file.

**Test.** `test_get_without_the_stage_scope_is_retryable_while_an_unarchived_file_is_offline` in `tests/system/test_cli_pins.py`.
