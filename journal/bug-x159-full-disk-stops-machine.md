# X159: a full or failed disk kept all nodes of its machine down

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** With ENOSPC or EIO on a catalog member's or tape server's directory, every `up` failed and stopped the other nodes.

**Cause.** The node exited at its first write. The fix of X98 skipped only nodes on read-only file systems.

**Fix.** The launcher allocates 64 KiB in an unnamed file in the node's directory, and skips the node after a disk error.
`cluster status` shows the error. The probe needs `O_TMPFILE`. [X172](bug-x172-failed-sync-stops-machine.md) covers `fsync`.

**Cost.** One probe for each stopped node in `up` and `cluster status`.

**Test.** `test_full_disk_of_a_catalog_member_keeps_only_that_member_down`.
