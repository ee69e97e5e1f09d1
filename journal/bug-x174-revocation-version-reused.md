# X174: a revocation after a restore spares an earlier token

**Found by.** A review of the fix for X53, run by a model.

**How it showed.** A revocation got its version from a catalog clock that was ahead, and a later token recorded that version. A
restore lost the revocation. `token revoke --subject` then succeeded, and the token kept working. A clock step alone does no
harm, because the version never decreases.

**Cause.** Only the clock kept a restored catalog from issuing lower versions than the lost ones.

**Fix.** `clear-halt --accept-older-catalog` advances the version beyond the highest that the machine's nodes have stored, with
the same margin as for ids.

**Test.** `test_revocation_covers_a_version_from_a_faster_catalog_clock` in `tests/system/test_revocation_timing.py`. It sets
the version by SQL in place of a clock step.
