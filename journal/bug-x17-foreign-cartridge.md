# X17: one foreign cartridge halts the cluster

**Found by.** The project's own documents listed it as a limit.

**How it showed.** All nodes exited when a scan or a mount found another cluster's id.

**Cause.** It was handled like a cartridge that is ahead of the catalog, although it says nothing about the catalog's
age. Each session and each disk's identity already detect a foreign catalog or library.

**Fix.** The catalog marks the tape as foreign. It is not mounted and does not count as space for the scheduler, its
copies are rewritten, and an alarm names it until a scan finds the cartridge gone. A cartridge of this cluster that is
ahead of the catalog still halts it.

**Test.** `tests/system/test_foreign_media.py` and `tests/catalog/test_tape_failures.py`.
