# X68: a cancelled request looks complete

**Found by.** An independent black-box test of the clients, run by a model.

**How it showed.** `stage` and `get -r` exited 0 with files missing when an operator cancelled a request of over 10,000
files.

**Cause.** The removal takes several transactions, and a poll between two saw only the remaining files.

**Fix.** The first transaction sets `is_ending`, after which the request exists only for its removal. That also covers other
clients of the Tape REST API.

**Test.** `test_partly_removed_request_is_not_reported_as_complete` in `tests/system/test_cli_outcomes.py`.
