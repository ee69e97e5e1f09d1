# X87: a bulk delete of deep absent paths never ends

**Found by.** An independent black-box test of names and deletes, run by a model.

**How it showed.** A list of 20,000 absent paths of 63 components timed out at every attempt, and no directory could be moved
meanwhile.

**Cause.** It inserted a placeholder for each absent component: 1.2 million rows.

**Fix.** It stops at the first. Nothing can be created below a name that is locked.

**Test.** `tests/catalog/test_absent_paths.py`.
