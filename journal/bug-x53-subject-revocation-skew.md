# X53: Clock skew spares an earlier token of a revoked subject

**Found by.** An independent black-box test of sizes and clocks, run by a model.

**Symptom.** With the catalog's clock 20 s behind, `token revoke --subject` succeeded and a token from 10 s earlier kept
working.

**Cause.** The issuing machine's `iat` was compared with the catalog's time of the revocation.

**Fix.** A revocation has a version, and `fta token create` records the subject's current one in the token, so no clock is
involved. A margin alone was rejected: it also refuses later tokens, and any margin can be exceeded. Tokens without the claim
are covered up to 60 s beyond the later of the catalog's and the gateway's clocks. Treating those as always earlier was
rejected, because a new machine's first admin token could then never work. `token create` costs one catalog call, or 5 s
without a catalog; `revoke --subject` no longer sleeps for a second.

**Test.** `test_subject_revocation_does_not_depend_on_the_issuing_clock` and
`test_token_without_a_revocation_version_is_revoked_if_the_catalog_is_behind` in `test_revocation_timing.py`.

**Still open.** An independent test of the fix, run by a model, created a token during a catalog outage, on a
machine whose clock was an hour ahead. It has no version, and outlasts the revocation. Version 0 for such a token would end
that, but would also invalidate every such token of a subject that was ever revoked, including the admin token after a key
rotation on a stopped cluster. `--block` and revocation by id cover it. The expected failure is
`test_token_that_was_created_without_the_catalog_is_revoked`.
