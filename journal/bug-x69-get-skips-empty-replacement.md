# X69: `get` skips a file that an empty one replaced

**Found by.** An independent black-box test of the clients, run by a model.

**How it showed.** The command exited 0, and an unrelated local file stayed at the destination.

**Cause.** The stage failure of an empty file was counted as a success without being passed to the download.

**Fix.** It is passed on like any file that is online.

**Test.** `test_get_downloads_a_file_that_an_empty_one_replaced` in `tests/system/test_cli_outcomes.py`.
