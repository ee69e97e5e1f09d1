# X109: `rm -r` skips a path below a refused one

**Found by.** An independent black-box test of the clients, run by a model.

**How it showed.** `rm -r /p /p/tmp`, with a token for `/p/tmp`, neither deleted nor named `/p/tmp`.

**Cause.** Nested paths were dropped before it was known whether their ancestor could be deleted.

**Fix.** Such an ancestor is checked first.

**Test.** `test_remove_deletes_a_path_below_a_refused_one` in `tests/system/test_cli_outcomes.py`.

**Follow-up.** An independent test of the fix, run by a model, found that it checked the nearest ancestor first, one request
at a time. The list of a tree with 10,000 directories took 29 s on a loaded machine, instead of under 2 s. It now starts at
the top. Test: `test_request_count_does_not_grow_with_the_listed_subdirectories` in `tests/system/test_cli_removal_lists.py`.
