# X77: the delete age ignores a tail

**Found by.** An independent black-box test of the tape tier, run by a model.

**How it showed.** `oldest_delete_age_s` was `null` while a deleted file lay in the unrecorded tail of a killed mount.

**Cause.** The age came from recorded segments only.

**Fix.** It includes the age of each tail, from which the scheduler already counts the erase's deadline. No record lists a
tail's files, so one counts even if none of them was deleted. What a running mount has written counts only once it is
recorded or the mount is revoked.

**Test.** `test_delete_age_lasts_until_a_tail_is_erased` in `tests/catalog/test_status_accuracy.py`.
