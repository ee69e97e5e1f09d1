# X42: a cancelled pull commits

**Found by.** An independent black-box test of the clients, run by a model.

**How it showed.** The client closed its COPY and stored the file with PUT. The pull of an empty source then replaced that
file.

**Cause.** The connection was tested only before each read of the source. An empty source has no read, and any pull could be
cancelled between its last read and its commit.

**Fix.** `StoreRequest::check_cancellation` runs just before the commit. A push now also checks before its head and before
each block, not after. A cancellation that arrives during the commit has an unknown outcome, like any lost connection.

**Test.** `test_pull_that_is_cancelled_before_its_commit_stores_nothing` in `tests/system/test_third_party_copy.py`.
