# X52: A revoked token acts through an open request

**Found by.** An independent black-box test of access control, run by a model.

**Symptom.** A call whose body was sent 20 s after the revocation deleted a file and removed the revocation. Expired tokens
did the same.

**Cause.** The token was verified only when the head arrived.

**Fix.** `Exchange::check_credential` verifies it again after every buffered body, in MKCOL, and before each part of a
listing or poll. File transfers still finish. It costs a lookup in the token cache.

**Test.** `test_open_call_is_authorized_again_after_its_body` in `test_revocation_timing.py`.
