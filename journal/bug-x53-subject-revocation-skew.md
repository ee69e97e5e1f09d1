# X53: Clock skew spares an earlier token of a revoked subject

**Found by.** An independent black-box test of sizes and clocks, run by a model.

**Symptom.** With the catalog's clock 20 s behind, `token revoke --subject` succeeded and a token from 10 s earlier kept
working.

**Cause.** The issuing machine's `iat` was compared with the catalog's time of the revocation.

**Fix.** A revocation has a version, and `fta token create` records the subject's current one in the token, so no clock is
involved. A margin alone was rejected: it also refuses later tokens, and any margin can be exceeded. `token create` costs one catalog
call, or 5 s without a catalog; `revoke --subject` no longer sleeps for a second.

A first version judged tokens without the claim by `iat`. An independent test of it, run by a model, created one during a catalog
outage with a clock that was an hour ahead, and it outlasted the revocation. A revocation now covers all such tokens of the
cluster's issuer. So that a stopped cluster can still issue tokens to a subject that was once revoked, nodes store the newest
version on their machine. It can only be too low, which refuses a later token and never spares an earlier one. `up` asks the
catalog for a machine's first admin token, which costs 1 s if there is no catalog yet. Revocations of earlier releases keep
their meaning.

An outside token has only `iat`. It is covered up to 60 s beyond the latest of the clocks of the catalog, the gateway and the
issuer's key server.

**Test.** `test_revocation_timing.py`, from `test_subject_revocation_does_not_depend_on_the_issuing_clock` on.

**Still open.** An outside issuer that is ahead of all three clocks. Its token from just before the revocation, with a clock one
hour ahead, has the same claims as one that a correct clock issues an hour later, and can first be presented then. No verifier
can refuse one and accept the other. Refusing a future `iat` would only postpone the token's use. `--block` refuses both. The
expected failure is `test_outside_token_from_a_clock_that_the_key_server_does_not_show_is_revoked`.
