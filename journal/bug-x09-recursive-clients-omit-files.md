# X9: recursive clients omit files with status 0

**Found by.** The project's own documentation, as a limit, and an independent black-box test of the clients, run by a model.

**How it showed.** `gfal-copy -r` and `davix-get -r` left files empty, absent or escaped if they were on tape or had a space
in their name.

**Cause.** Against a stub server, both exited 0 after a GET was answered with 400, 401, 403, 404, 405, 409, 412, 423, 500,
503, 504, 507, a closed connection or a short body. After 202 both were still running at the trial's limit of 40 s. For the
name `a b`, the href `a%20b` made gfal2 save it escaped and davix omit it; `a b` and `a&#32;b` worked in davix and made gfal2
omit it.

**Fix.** The GET of these two clients waits for a queued recall, for up to an hour. Against the stub, both waited 330 s for a
response head and completed. Each waiting read holds a connection. `gfal-copy` has its own timeout, 1,800 s by default.
A review, run by a model, found that `deploy/haproxy.cfg` would close such a connection after 10 minutes. Its timeouts are now 65 minutes;
`test_proxy_outlasts_a_read_that_waits_for_its_recall` compares the settings, and the wait itself was not run through the proxy.

These alternatives were run against the stub and rejected:

| Answer | Result |
|---|---|
| 202 during a recall | After 181 attempts both exit 0 with an empty file, also for a single file. `davix-get --accepted-retry 0` does so at once |
| An unescaped href for gfal2 | It omits `a b` and `é`, and saves `/h` under the name `h#x` |
| An unescaped href for davix | `davix-get -r` keeps 13 of 14 names. But `davix-ls -r` then omits the content of `s dir` with status 0, and the documented output of `davix-ls` is no longer usable in a URL |
| 503 for the listing | `gfal-copy -r` exits 5, but `gfal-ls` needs that listing too. `davix-get -r` exits 0 |

**Still open.** Names that need escaping, and any GET that fails, as for a file on tape without `storage.stage`.

**Test.** `test_recursive_download_waits_for_a_recall` in `tests/system/test_client_defects.py`, and the two expected failures
after it. Their predecessor once passed by chance, for a cause that was not established. They exclude both candidates: no drive
can bring the file back, and one silent omission in five runs suffices.

The script that first showed this bug keeps every drive down and gives the clients 80 s. They now wait for the recall, so it ends in that timeout.
