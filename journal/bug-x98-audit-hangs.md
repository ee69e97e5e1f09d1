# X98: `fta audit` hangs on a paused node

**Found by.** An independent black-box test of the operator's commands, run by a model.

**How it showed.** The command ran for minutes in spite of `--timeout 20s`.

**Cause.** A deep audit can take days, so its request had a timeout of 7 days.

**Fix.** While a call with such a timeout waits, the client asks the same node for `/healthz` every 2 s, and leaves a node
that does not answer.

**Test.** `test_audit_leaves_a_paused_gateway` in `tests/system/test_cli_outcomes.py`.

**Follow-up.** An independent test of the fix, run by a model, found that `audit --timeout 2s` was still running after 40 s
with all catalog members paused. Each gateway answered the probe while it waited for the catalog. An audit's probe now
requires a catalog connection. Test: `test_audit_timeout_covers_a_catalog_outage` in `tests/system/test_cli_outages.py`.
