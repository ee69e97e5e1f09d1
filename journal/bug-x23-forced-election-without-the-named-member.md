# X23: `force-promotion NAME` elected without NAME, and missed later starts

**Found by** an independent black-box test of the election, run by a model.

**Symptom.** While NAME was in crash recovery, a stale and an empty member elected, and NAME's commits were rewound. A member that
started after the command waited as if there had been none.

**Cause.** The command set a flag on every member that answered at that moment, and the flag accepted any majority.

**Fix.** Only NAME gets the command, and its status carries the flag. A majority is a quorum only if it includes a forced member, so
rule 7 makes the winner at least as new as NAME. Members that start later learn of it from NAME's messages.

**Cost.** A restart of NAME ends the effect. Members of the previous release ignore the flag, so each needs the command itself.

**Tests.** `tests/system/test_forced_promotion.py`; the simulation's forced promotions, which detect the mutation `force_without_named_member`.
