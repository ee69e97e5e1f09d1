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

**Still open.** A process that starts, also after its disk has gone and returned, needs one running member among those of
its machine's last `up`.
