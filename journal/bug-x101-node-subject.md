# X101: A user named `node:...` cannot be revoked

**Found by.** A lead from reading the code in an independent black-box test, run by a model; its test confirmed it.

**Symptom.** `token create --subject node:detector` succeeded, but `token revoke --subject` refused that name.

**Cause.** The refusal that protects nodes' own tokens tested only the prefix.

**Fix.** It applies only to the names of registered nodes. No subject revocation covers a node's own token, so a node that is
added later under such a name works.

**Test.** `test_user_whose_name_starts_like_a_node_subject_can_be_revoked` in `test_revocation_timing.py`.

**The first fix caused a wrong answer.** An independent test of the fix, run by a model, gave such a user
`fta.internal` too: the revocation succeeded, and the token kept working. A node's own token is now recognized by its lack of
an expiry. Revoking the exact subject of a node still reports the error, but revokes that subject's other tokens. The same
test covers both.
