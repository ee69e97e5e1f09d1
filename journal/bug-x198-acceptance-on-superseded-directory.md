# X198: accepting an older catalog examined a superseded directory

**Found by** an independent test of the fix of [X181](bug-x181-moved-library-served-twice.md), run by a model.

**Symptom.** A library had moved, and `clear-halt --accept-older-catalog` also ran on its former machine. It recorded the tapes
that were written since the move as lost. In the reproduction no file was lost: the current machine salvaged them onto another tape.

**Cause.** `check_disk_presence` compared the `disk_id`, which a copy keeps, but not the machine.

**Fix.** It also makes the generation check of `admit_disk`, before the command changes anything.

**Cost.** None.

**Limit.** A catalog from before the move does not know that the directory is superseded.

**Test.** `test_acceptance_of_an_older_catalog_refuses_a_superseded_directory`.
