# X87: calls that wait for a lock take every backend

**Found by.** An independent black-box test of names and deletes, run by a model.

**How it showed.** Twelve directory deletes behind a long bulk delete stalled every PUT and GET for 7 to 12 s.

**Cause.** An unbatched call kept its backend for up to 20 s of a lock wait, and the limit was per user. Batched calls waited
in one queue by arrival, so one user's also delayed another's.

**Fix.** Four of all users' unbatched calls may wait. The others get a batch's short lock timeout, and return to the fair
queue for 0.2 s. Some must wait in PostgreSQL's queue, or a stream of shared locks would starve them. Users take turns among
the batched waiters. Cost, not measured: with more than four such calls running, one that meets a lock repeats its work.

**Test.** `test_directory_deletes_behind_a_long_delete_leave_backends_for_others` in
`tests/system/test_catalog_resources.py`, and two tests in `admission_queue_test.cc`.
