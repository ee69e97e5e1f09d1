# X194: accepting an older catalog quarantined tapes in their grace period

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** A tape whose files had all been deleted before the backup was moved to `unrecorded/`. `fta deleted-files` listed its copies,
but could not extract them.

**Cause.** `accept_tape` moved every cartridge whose record is empty, even one that was behind that record.

**Fix.** It leaves a cartridge of an earlier generation alone, unless a tape server would halt on it.

**Cost.** None.

**Test.** `test_tapes_in_their_grace_period_stay`.
