# X9: recursive clients omit files with status 0

**Found by.** The project's own documentation, as a limit, and an independent black-box test of the clients, run by a model.

**How it showed.** `gfal-copy -r` and `davix-get -r` left files empty, absent or escaped if they were on tape or had a space
in their name.

**Cause.** Against a stub server, both exited 0 after a GET was answered with 400, 401, 403, 404, 405, 409, 412, 423, 500,
503, 504, 507, a closed connection or a short body. After 202 both were still running at the trial's limit of 40 s. For the
name `a b`, the href `a%20b` made gfal2 save it escaped and davix omit it; `a b` and `a&#32;b` worked in davix and made gfal2
omit it.

**Fix.** None yet. No answer makes these clients fail, and no href suits both. Left to try: 202 for a queued recall, which
both repeat every 10 s but which other clients would take for the content, and an unescaped href for davix alone. Both would
depend on `User-Agent`.

**Test.** `test_recursive_download_is_complete_or_fails` in `tests/system/test_client_defects.py`, an expected failure.
