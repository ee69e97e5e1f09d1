# X65: the repeat of a successful pull fails

**Found by.** An independent black-box test of the clients, run by a model.

**How it showed.** Once the source was gone, the repeat answered `failure`, 403 or 412.

**Cause.** The gateway opened the source before it looked for the key's outcome.

**Fix.** A pull with a key asks the catalog first. The key covers the source's URL and the caller's checksums, so another
pull under it gets 400.

**Test.** `test_repeated_pull_succeeds_after_the_source_is_gone` in `tests/system/test_third_party_copy.py`.
