# X158: an interrupted acceptance or a missing cartridge halted the cluster permanently

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** Each `clear-halt --accept-older-catalog` succeeded, and each `up` failed with `the catalog is older than tape`.

**Cause.** The command moves `NAME.tape` before it resets `NAME.memory`, and visited only cartridges with data. The orphaned
memory stayed ahead of the catalog.

**Fix.** It also visits each cartridge that has only a memory.

**Cost.** It reads the memory of each blank cartridge.

**Test.** `test_acceptance_ends_the_halt_if_a_newer_cartridge_has_only_its_memory`.
