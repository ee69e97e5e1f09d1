# X163: two kinds of node knew only the catalog members of their start

**Found by** an independent black-box test of the operator's tools, run by a model (backup nodes), and by a search for the same
mistake (nodes that wait for a disk).

**Symptom.** After two of three members had been replaced, the crash of the third stopped all acknowledgements. A node that
had waited for its disk during the replacements never joined.

**Cause.** A catalog client learns members only while it exists. A backup node creates clients for the checks before each
stream, and every node creates one when its disk has appeared. They began with the configuration of the process's start.

**Fix.** The checks also get the address of the primary that the backup node has found. After the wait for a disk, the
process restarts if `ftad.json` lists other members by then.

**Cost.** None.

**Tests.** `tests/system/test_replaced_members.py`.

**After a restart.** A process still began with the members of its machine's last `up`, and never joined if all of those were gone. Each catalog client of a
node now saves the primary's list in `.catalog-addresses/` of the cluster directory when it has a new address, and begins with the lists of all nodes of the
machine. `up` removes them when the inventory's members change, since they could lead to a catalog that a restore has replaced. It costs one small file for each node and
change of the members. The test is `test_nodes_restart_after_every_member_of_their_inventory_is_gone`.

A machine that ran no node while every member that it knew was replaced has no way to learn an address, and needs the current inventory.
