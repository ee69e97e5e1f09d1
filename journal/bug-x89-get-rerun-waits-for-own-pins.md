# X89: the rerun of `get -r` waits for its predecessor's pins

**Found by.** An independent black-box test of the clients, run by a model.

**How it showed.** After Ctrl-C, the first run's request filled the user's share for 6 hours.

**Cause.** Nothing ended that request.

**Fix.** Each request has a locked marker file in the destination, and a run first ends the requests of unlocked markers. A
signal handler would not cover SIGKILL or a crash.

**Test.** `test_get_ends_the_request_of_a_killed_run` in `tests/system/test_cli_outcomes.py`.
