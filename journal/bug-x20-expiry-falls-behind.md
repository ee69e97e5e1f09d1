# X20: three tables could grow faster than they expired

**Found by.** A reading of the expiry of `purged_copies`, by a model, after [the soak](bug-x20-soak-growth.md) had failed on that table.

**How it showed.** In a catalog test, the expiry reported no more work with 200 to 1,000 expired rows left. The soak's rate of one row a
second is far too low for it.

**Cause.** The task pauses for 2 s after a step that reports no items, and the step did not count the rows of `purged_names`,
`purged_copies` and `delete_log`. Unless other records expired too, that limited them to 250, 250 and 1,000 rows a second. The
purge of a tree writes one row of `purged_names` for each directory.

**Fix.** The step counts them, so it repeats until the backlog is gone.

**Test.** `tests/catalog/test_record_growth.py`.
