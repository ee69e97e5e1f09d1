# X108: `--timeout 2s` takes 90 s

**Found by.** An independent black-box test of the clients, run by a model.

**How it showed.** With the catalog down, `fta rm --timeout 2s` waited 30 s at each of three gateways.

**Cause.** The timeout was tested only between attempts, after the first three.

**Fix.** It also limits the silence of each attempt, down to 5 s. Three endpoints are still tried, because one stuck node
must not fail a command, so the example now takes 15 s.

**Test.** `test_timeout_bounds_each_attempt` in `tests/system/test_cli_outcomes.py`.
