# X90: a primary with a full disk kept leading

**Found by** an independent black-box test of the election, run by a model.

**Symptom.** Every write that extended a table failed, although two members had space.

**Cause.** Recycled WAL segments need no space, so the probes still committed. A full disk only barred a candidacy.

**Fix.** The primary resigns if its disk is full and the others can elect without it, since it may be unable to save a vote. An earlier trial had removed this rule,
because it added a failover under short faults (availability.md).

**Cost.** That failover.

**Tests.** `test_primary_with_a_full_disk_resigns`.
