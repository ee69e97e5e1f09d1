# X134: `up` refused an inventory without the removed default pools

**Found by** an independent black-box test of the operator's tools, run by a model.

**Symptom.** After the documented removal of the first libraries, no machine could start a node.

**Cause.** `up` always required libraries for `pool-0` to `pool-(tape_copies - 1)`.

**Fix.** It requires them only if the machine has no cluster directory and no listed member answers with a catalog.

**Tests.** `test_only_a_new_cluster_needs_the_default_pools`.
