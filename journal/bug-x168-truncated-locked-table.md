# X168: intact members were judged damaged while a table was locked

**Found by** an independent test of X144's fix, run by a model: restarts of members under vacuums and exclusive locks.

**Symptom.** Both standbys reported `block 15 is all-visible only in the visibility map` at once, and one was cloned. After a crash of all members under
the lock, each would find the same.

**Cause.** X144's check reads a locked table's files, and trusts the pages whose LSN precedes the restartpoint. A vacuum had since truncated the table, and
inserts had extended it. The new blocks were zeros in the file, with LSN 0, while the map's file still had the bits of the old ones.

**Fix.** The check skips pages of zeros. The comparison of the members still finds one that is damage.

**Cost.** A sole member finds a zeroed page of a locked table only in the pass after the lock has ended, as before X144.

**Test.** `tests/system/test_locked_relations.py`.
