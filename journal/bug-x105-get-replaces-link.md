# X105: `fta get` replaces a symbolic link

**Found by.** An independent black-box test of the clients, run by a model.

**How it showed.** The link became a regular file, its target stayed stale, and the status was 0. A replaced file of mode
0600 became 0644.

**Cause.** The check of the destination followed the link, and the final rename did not.

**Fix.** The download goes to the link's target, with the previous permissions. A dangling link is refused.

**Test.** `test_get_writes_through_a_link_and_keeps_the_mode` in `tests/system/test_cli_outcomes.py`.
