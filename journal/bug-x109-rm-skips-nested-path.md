# X109: `rm -r` skips a path below a refused one

**Found by.** An independent black-box test of the clients, run by a model.

**How it showed.** `rm -r /p /p/tmp`, with a token for `/p/tmp`, neither deleted nor named `/p/tmp`.

**Cause.** Nested paths were dropped before it was known whether their ancestor could be deleted.

**Fix.** Such an ancestor is checked first.

**Test.** `test_remove_deletes_a_path_below_a_refused_one` in `tests/system/test_cli_outcomes.py`.
