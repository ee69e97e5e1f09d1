# X73: one file on tape stops `get -r`

**Found by.** An independent black-box test of the clients, run by a model.

**How it showed.** With only `storage.read`, none of the files on disk was downloaded.

**Cause.** The refusal of the stage request ended the command.

**Fix.** It fails the files of that request alone.

**Test.** `test_get_without_stage_scope_downloads_what_is_on_disk` in `tests/system/test_cli_outcomes.py`.
