# X135: a backup outage was blamed on the primary

**Found by** an independent black-box test of the operator's tools, run by a model.

**Symptom.** With all synchronous backup nodes down, every request failed with `the primary has not answered`.

**Cause.** The wait for the backup lasted as long as the caller's own timeout, so its error arrived too late.

**Fix.** The wait ends after 80% of `catalog_wait_s`, and a call that runs out of time reports its first error beside the last.
`fta cluster status` still shows a backup node only on its own machine.

The default timeout of `fta`, 20 s, ends before that error arrives. After its last attempt, `fta` therefore asks the gateway
whether commits are waiting for a backup node, which the catalog server answers from memory. That costs up to 2 s.

**Tests.** `test_error_names_the_backup_while_no_backup_node_runs` and `test_command_names_the_backup_while_no_backup_node_runs`.
