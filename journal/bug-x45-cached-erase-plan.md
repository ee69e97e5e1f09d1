# X45: a cached plan erased a tape just after a delete

**Found by** independent black-box tests, run by a model.

**Symptom.** With real tape timings, a tape whose tail had just been erased was erased again as soon as its last file
was deleted.

**Cause.** The reclaim plan lives for up to half a mount cycle. Its list of tapes to erase was checked against the grace
period only when it was made.

**Fix.** Each tick checks the grace period again, and so does `create_mount` in the catalog.

**Test.** `CachedPlanDoesNotEraseAfterANewDelete` in `src/scheduler/grace_period_test.cc`, and
`test_erase_is_skipped_during_the_grace_period` in `tests/catalog/test_grace_period.py`.
