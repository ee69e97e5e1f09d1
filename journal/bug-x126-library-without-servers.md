# X126: the audit forgets a library without servers

**Found by.** An independent black-box test of the operator's tools, run by a model.

**How it showed.** After `node remove` of a destroyed library's tape server, and its removal from the inventory, `audit
--deep` exited 0. The status had no alarm, and counted the library's scratch tapes as free space.

**Cause.** The audit planned only libraries that were configured or had a drive. The status never asked whether a library has
one.

**Fix.** The audit also plans each library that has tapes, and is incomplete without a server for it. Such a library raises
an alarm that names the way out, and has no free space. Its copies do not count as lost by themselves, because only the
server may be gone.

**Test.** `test_library_without_servers_is_reported_until_its_tapes_are_removed` in `tests/system/test_audit_coverage.py`,
and `tests/catalog/test_status_accuracy.py`.
