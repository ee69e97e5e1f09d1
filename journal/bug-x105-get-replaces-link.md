# X105: `fta get` replaces a symbolic link

**Found by.** An independent black-box test of the clients, run by a model.

**How it showed.** The link became a regular file, its target stayed stale, and the status was 0. A replaced file of mode
0600 became 0644.

**Cause.** The check of the destination followed the link, and the final rename did not.

**Fix.** The download goes to the link's target, with the previous permissions. A dangling link is refused.

**Test.** `test_get_writes_through_a_link_and_keeps_the_mode` in `tests/system/test_cli_outcomes.py`.

**Follow-up.** An independent test of the fix, run by a model, found that it had added a wrong result. With a local link
`latest -> run1` and two different files in the archive, `get -r` skipped `run1` as identical, overwrote it through the link,
and exited 0. A link to a directory had always done the same. `get -r` now resolves all local paths first, and fails a file
that would overwrite another with different content. Cost, not measured: one path resolution for each file. Test:
`test_link_does_not_overwrite_another_file_of_the_download` in `tests/system/test_cli_destinations.py`.
