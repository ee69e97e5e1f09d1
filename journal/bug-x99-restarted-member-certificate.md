# X99: A restarted member takes a refused certificate

**Found by.** A lead from reading the code in an independent black-box test, run by a model; its test confirmed it.

**Symptom.** A member that restarted while the certificate files were unusable did not come up again.

**Cause.** At its start, it overwrote its good copies without a check.

**Fix.** It keeps the copies unless the originals pass the check, and reports the refusal as an alarm until the next
successful reload.

**Test.** `test_certificate_that_peers_reject_is_refused_also_after_a_restart` in `test_credential_sources.py`.
