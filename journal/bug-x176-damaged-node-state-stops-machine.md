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

**Still open.** An independent test of the fix, run by a model, found that a damaged key reads as an empty value, and so as another cluster's
directory. The expected failure is `test_damaged_key_in_the_state_file_keeps_only_its_node_down`. No fix has been tried.
