# X171: accepting an older catalog ignored the disk's id

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** With a library's previous, replaced disk at its path, `clear-halt --accept-older-catalog` succeeded. It recorded the
tapes that this disk lacked as lost, and never examined the current disk. In the reproduction no file was lost: the tape was salvaged
once its disk was back.

**Cause.** `check_disk_presence` required an identity of the right owner, but did not compare its `disk_id`.

**Fix.** It makes the comparison of `admit_disk`, before the command changes anything on the machine.

**Cost.** For a disk that was replaced after the backup, `replace-disk` must now be repeated before the acceptance instead of after it.
The error says so.

**Test.** `test_acceptance_refuses_a_disk_that_has_been_replaced`.
