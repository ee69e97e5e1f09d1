# X71: the rerun of `put` fails for an identical file

**Found by.** An independent black-box test of the clients, run by a model.

**How it showed.** `put -r` said that an identical file differs, and the rerun of a single `put` after status 75 always
exited 1.

**Cause.** Files were compared only with `-r`, and only before the upload.

**Fix.** Every upload that is refused because the file exists is followed by a comparison.
`test_put_replaces_only_with_force` required status 1 for an identical single file, which is this bug; it now requires that
for a file that differs.

**Test.** `test_identical_file_that_commits_during_a_rerun_is_skipped` in `tests/system/test_cli_uploads.py`.
