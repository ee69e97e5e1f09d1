# X202: accepting an older catalog lifted revocations, protections and `tape disable`

**Found by** a reading of `clear-halt`, by a model.

**Symptom.** After `clear-halt --accept-older-catalog`, a token that had been revoked since the backup got 200, and a file in a directory that had
been protected since was deleted. Nothing told the operator. A tape that had been disabled since was in service again.

**Cause.** Only the catalog recorded them. The machines stored the version of the revocations, but not the list.

**Fix.** The node that acknowledges such a change, or its undoing, first stores it in `DIR/restrictions` with its catalog position. Every node that
loads the revocations stores them too. The acceptance merges the records whose position the catalog lacks, repeats what they leave in force, and
gives the result the current position. It never lifts a restriction. It first waits for the primary's term to begin, which fixes the end of the older history.

**Cost.** One small synced file for each such call, which is never deleted. A restriction that was undone through another machine can return.

**Limits.** A protection is repeated by its path. Protections and disabled tapes from before the upgrade can lack a record until the next such change.

**Test.** `tests/system/test_lost_restrictions.py`.
Two tests of `test_older_catalog.py` relied on the loss of a `tape disable`, and now enable those tapes.

**Second part.** A protection or a disabled tape had one record, so it was lost together with the machine that had acknowledged it. Both calls now
advance the revocations' version, after which every buffer, tape and scheduler node stores the two lists. That takes about two heartbeat intervals,
as for a revocation; until then the acknowledging machine has the only record. Cost: each such call locks the row of `cluster`, and makes each node
load the lists. Test: `test_protections_and_disabled_tapes_stay`, now once with each kind of record alone.
