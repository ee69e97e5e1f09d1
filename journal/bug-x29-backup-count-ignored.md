# X29: `--set backup_nodes` had no effect with an inventory

**Found by** an independent black-box test of recovery, run by a model.

**Symptom.** `up` succeeded and started no backup node.

**Cause.** The nodes were derived before the overrides were applied. A count that the inventory could not provide was reduced
silently too.

**Fix.** The overrides come first. An explicit count also applies to a single host, and an override that cannot be met is an error.
A first version also refused such a count in the inventory, so that inventories of the previous release started no node. An
independent test of the fix, run by a model, found that; `up` now warns
(`test_inventory_with_more_backup_nodes_than_it_provides_starts`).

**Tests.** `test_backup_node_count_can_be_overridden_and_is_never_reduced_silently`.
