# X57: A certificate that peers reject is accepted

**Found by.** An independent black-box test of access control, run by a model.

**Symptom.** After a renewal with a certificate for `clientAuth` only, no request succeeded. One for another host was
accepted too.

**Cause.** The check verified the chain without a purpose or a host name.

**Fix.** The check is a TLS handshake in memory with the same client context that peers use, for the node's host.

**Test.** `test_certificate_that_peers_reject_is_refused_also_after_a_restart` in `test_credential_sources.py`.
