# X96: a sole copy never led after a crash in repair-names

**Found by:** an independent black-box test of recovery, run by a model.

**How it showed:** A restored or single member stayed unverified, so the catalog had no primary.

**Cause:** A standby keeps the exclusive locks of an interrupted transaction until its promotion, and the audit that precedes the promotion waited for them.

**Fix:** The pass leaves out the audit while replay holds such a lock, as it already left out the structure of the locked tables. Another pass follows once the lock is gone.
A sole copy that is also inconsistent therefore leads, under an alarm.

**Test:** `test_sole_copy_leads_after_a_crash_under_an_exclusive_lock` in `tests/system/test_damage_verdicts.py`.
