# X8: a bulk delete guesses between two names

**Found by.** The project's own documentation, as a limit.

**How it showed.** A bulk delete of the existing name `a%20b` deleted `a b`.

**Cause.** gfal2 percent-encodes paths in JSON and other clients do not, so the gateway decodes whatever it can.

**Fix.** The gateway also passes the literal reading. If that is a file, the delete's transaction skips the item and the
answer names the cause. A path that starts with `%2F` has no literal reading; `fta` writes names with `%` that way. Stage,
release and `archiveinfo` destroy nothing and must work for gfal2, so they still decode.

**Test.** `test_bulk_delete_refuses_a_path_that_is_literal_and_encoded` in `tests/system/test_ambiguous_requests.py`.
