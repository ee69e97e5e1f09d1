# X200: a buffer node whose first start was interrupted failed the acceptance of an older catalog

**Found by** the project's own test suite, on a loaded machine.

**Symptom.** `clear-halt --accept-older-catalog` failed with `list .../replicas/00: No such file or directory`.

**Cause.** A node creates its shard directories at its start, and the command required all of them.

**Fix.** An absent shard has no replicas to quarantine.

**Test.** `test_acceptance_passes_a_buffer_node_that_had_not_created_all_its_directories`.
