# X69: `get -r` omits a renamed directory

**Found by.** An independent black-box test of the clients, run by a model.

**How it showed.** A subdirectory was renamed during the listing, and the command exited 0 without its files.

**Cause.** The walk took a missing directory for a deleted one, and skipped it.

**Fix.** The walk reports each such directory, and `get`, `stage`, `release`, `ls -R`, `du` and `rm --dry-run` fail with
status 75 after the rest.

**Test.** `test_directory_that_moves_during_the_listing_is_reported` in `tests/system/test_cli_outcomes.py`.
