# X176: one damaged `node.json` kept all nodes of its machine down

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** With that file zeroed on one node, every `up` failed and stopped the other nodes.

**Cause.** The node exits, because it could not detect an older catalog, and `up` treats any exit at the start as its own failure.

**Fix.** After such an exit, `up` reads the file. If it is not JSON, `up` records that for `cluster status`, with the remedy, and goes on.
The node does not replace the file by itself, because it could then run on an older catalog.

**Cost.** None.

**Test.** `test_damaged_state_file_keeps_only_its_node_down`.

**Follow-up.** An independent test of the fix, run by a model, found that damage which leaves valid JSON still stopped the machine's nodes. The launcher
now reads the file as the node does. A file that names another cluster or node still fails `up`, as a wrong directory must.

**Second follow-up.** An independent test of the fix, run by a model, found that a damaged key read as an empty value, and so as another cluster's
directory. A damaged key of the position silently disabled the detection of an older catalog. A file with an unknown key is now unreadable.
One that names another cluster or node, as after damage to a value, also keeps only its node down. The exception is a scheduler on a machine where no node has
joined this cluster, because wrong secrets look the same. The test is `test_damaged_key_in_the_state_file_keeps_only_its_node_down`.
