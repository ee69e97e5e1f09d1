# X95: an interrupted rewind blocked or overrode a restore

**Found by** independent black-box tests of backup and of recovery, run by models.

**Symptom.** Another member reported the position of a copy that was gone, or led from its fallback copy.

**Cause.** A member could not tell a `postgresql` directory that the operator had moved away from one that its own clone had
removed.

**Fix.** A clone now only empties the directory. A member that starts without it is new, and renames its fallback copy.

**Tests.** `test_interrupted_rewind_of_another_member_does_not_affect_a_restore`.
