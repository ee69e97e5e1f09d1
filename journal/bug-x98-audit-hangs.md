# X98: `fta audit` hangs on a paused node

**Found by.** An independent black-box test of the operator's commands, run by a model.

**How it showed.** The command ran for minutes in spite of `--timeout 20s`.

**Cause.** A deep audit can take days, so its request had a timeout of 7 days.

**Fix.** While a call with such a timeout waits, the client asks the same node for `/healthz` every 2 s, and leaves a node
that does not answer.

**Test.** `test_audit_leaves_a_paused_gateway` in `tests/system/test_cli_outcomes.py`.
