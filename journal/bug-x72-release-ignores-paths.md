# X72: `release` reports paths that it ignored

**Found by.** An independent black-box test of the clients, run by a model.

**How it showed.** Missing paths, directories and the new paths of moved files were counted as released, and the pins stayed.

**Cause.** The catalog ignored unknown paths, and matched a request's files only by their requested path.

**Fix.** It also matches by the file's present path, and returns the rest, which the answer lists under `failed`.

**Test.** `test_release_reports_listed_paths_that_are_no_files` and `test_release_follows_a_moved_file` in
`tests/system/test_cli_outcomes.py`.

**Follow-up.** An independent test of the fix, run by a model, found that a file that had moved to the requested path of
another stayed pinned, and was counted as released. A path now releases both files that it names. Cost, not measured: a
second index lookup for each path. Test: `test_release_follows_a_file_to_the_requested_path_of_another` in
`tests/system/test_cli_pins.py`.
