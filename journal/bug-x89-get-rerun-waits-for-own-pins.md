# X89: the rerun of `get -r` waits for its predecessor's pins

**Found by.** An independent black-box test of the clients, run by a model.

**How it showed.** After Ctrl-C, the first run's request filled the user's share for 6 hours.

**Cause.** Nothing ended that request.

**Fix.** Each request has a locked marker file in the destination, and a run first ends the requests of unlocked markers. A
signal handler would not cover SIGKILL or a crash.

**Test.** `test_get_ends_the_request_of_a_killed_run` in `tests/system/test_cli_outcomes.py`.

**Follow-up.** An independent test of the fix, run by a model, found that the markers caused three regressions. Of 500 `get`
commands into one directory, 48 at a time, 22 failed, because another took a marker between its creation and its lock. A
destination whose root was not writable failed every recall. A rerun deleted a downloaded copy of a marker, with status 0. A
marker now counts only once it contains its request id, which is written under the lock. It is in the first writable
directory, and failing to create it gives a notice. Markers are removed before files are compared. Tests: the last three in
`tests/system/test_cli_destinations.py`.
