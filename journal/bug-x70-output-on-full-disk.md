# X70: output on a full disk aborts a command or is lost silently

**Found by.** An independent black-box test of the clients, run by a model.

**How it showed.** `put -r` ended with SIGABRT, and `stage --no-wait` lost its request id with status 0.

**Cause.** `fmt::print` throws, also on a worker thread. An early `fflush` discarded its error, so the last one succeeded.

**Fix.** Diagnostics ignore a failed write, and the end of the command checks the error flag of standard output.

**Test.** `test_output_on_a_full_disk_gives_status_1` in `tests/system/test_cli_outcomes.py`.
