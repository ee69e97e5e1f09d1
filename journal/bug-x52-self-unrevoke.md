# X52: A revoked operator token removes its own revocation

**Found by.** An independent black-box test of access control, run by a model.

**Symptom.** While its holder repeated `unrevoke`, a token with `fta.admin` survived five successful revocations.

**Cause.** Only the gateway's copy of the list was checked, which is up to a second old.

**Fix.** The gateway passes the caller's token to `revoke_tokens` and `remove_revocation`, which check it under the lock that
orders all changes of the list. The token is no part of the call's idempotency key, so a repeat can use a renewed one.

**Test.** `test_revoked_token_changes_no_revocation_before_the_nodes_know` in `test_revocation_timing.py`.
