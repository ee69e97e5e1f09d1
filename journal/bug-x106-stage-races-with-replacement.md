# X106: stage reports a file that is being replaced as missing

**Found by.** An independent black-box test of the clients, run by a model.

**How it showed.** 46 of 368 stage requests failed with "the file does not exist" for a path that always existed.

**Cause.** The path was resolved before its file was locked, and the purge removed that file in between.

**Fix.** `lock_path_files` resolves the paths again if a file has gone.

**Test.** `test_stage_follows_a_replacement_that_it_waits_for` in `tests/catalog/test_races.py`.
