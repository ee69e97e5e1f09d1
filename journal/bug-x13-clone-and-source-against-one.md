# X13: a clone and its source could not outvote a damaged member

**Found by:** the project's own history checker and journal. Seeds 3440 and 3531.

**How it showed:** No member led until `trust-member`, although two of three copies were intact.

**Cause:** A clone could have inherited its source's damage, so the two counted as one copy.

**Fix:** The [page guard](bug-x01-damaged-page-under-a-primary.md) keeps a verified source from passing on damage. A member now records that an independent copy has agreed with it, and its clone
inherits that record. Such a pair outvotes a member that is not yet verified. Against a verified one it remains a dispute, because no disk fault explains that.
A member that was verified as the sole copy runs one more pass when a witness appears; without that, the first attempt failed its test.

**Test:** `test_clone_and_its_source_outvote_a_damaged_member_at_a_cold_start` in `tests/system/test_damage_verdicts.py`.
