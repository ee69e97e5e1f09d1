# X102: Log lines can be invalid UTF-8

**Found by.** A lead from reading the code in an independent black-box test, run by a model; its test confirmed it.

**Symptom.** At the level `debug`, a request for `/%ff` wrote a line that JSON readers reject.

**Cause.** The formatter escaped control characters, but passed other bytes through.

**Fix.** The formatter replaces each invalid byte with U+FFFD, for all messages.

**Test.** `test_log_lines_are_utf8_whatever_a_request_contains` in `test_unauthenticated_peers.py`.
