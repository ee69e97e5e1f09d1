# X57: Nodes load a refused `tls_ca_file`

**Found by.** An independent black-box test of access control, run by a model.

**Symptom.** `reload-certificates` refused the file, but the nodes stopped trusting each other, with no alarm.

**Cause.** Each client context and libpq read the file on their own. Only a listener's reload checked the files together.

**Fix.** Every node now uses copies of the three files (`http/tls_copies.h`), as members did, and replaces them only after a
joint check. A check inside each context was rejected, because it covers neither libpq nor a restart. The private key is
therefore also in `DIR/tls/NODE`.

**Test.** `test_refused_authority_does_not_separate_the_nodes` in `test_credential_sources.py`.
