# X150: `fta deletes PATH` times out on a long log

**Found by.** A reading of the code by a model.

**Symptom.** With 60 million paths in the delete log, a search for another path took 22 s on a loaded machine, retries
included. That grows with the log, and a catalog call ends after `catalog_wait_s`. A failure itself was not reproduced.

**Cause.** One catalog call examined the whole log.

**Fix.** The command calls `scan_deletes`, which examines about 100,000 paths and returns a cursor. `list_deletes` remains for
existing callers, and is still unbounded. The same search took 55 s, also under load.

**Test.** `test_delete_log_is_searched_in_bounded_calls` in `tests/system/test_long_operations.py`.
