# X205: `fta put -r` and `get -r` hang after an abort

**Found by.** An independent black-box test of the clients, run by a model.

**Symptom.** When the token expired in a tree with over 16 large files and some small ones, the command never ended.

**Cause.** The wait for one of the 8 slots for large files ignored the abort, and a woken thread did not pass its wake-up on.

**Fix.** An abort ends the wait.

**Test.** `test_aborted_put_ends_while_large_files_wait_for_a_slot` in `tests/system/test_abandoned_requests.py`.
