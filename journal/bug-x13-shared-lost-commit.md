# X13: a commit that every copy had lost caused endless clones

**Found by:** the project's own history checker and journal.

**How it showed:** After `trust-member`, each clone was judged damaged and cloned again.

**Cause:** The check of `pg_xact` gave its verdict outside the passes, which know that a clone cannot repair shared damage.

**Fix:** The check is [part of the pass](bug-x58-intact-standby-judged-damaged.md). A restart of all members with shared damage still needs `trust-member`, by design:
no intact copy exists, and an operator must choose between that copy and a backup.

**Test:** `test_commit_that_every_copy_has_lost_causes_no_repeated_clones` in `tests/system/test_damage_verdicts.py`.
