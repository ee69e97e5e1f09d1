# X56: A slow key server hangs its issuer's requests

**Found by.** An independent black-box test of access control, run by a model.

**Symptom.** While the key server sent one byte a second, no request with that issuer's tokens was answered in 75 s.

**Cause.** The reload ran in a request's thread, under a lock that the others waited for, and had no total timeout.

**Fix.** Each issuer has a thread that reloads, with a timeout of 30 s and an alarm. A request with a known key waits only
during a reload's first second. The thread also reloads on an idle node; otherwise its first request could be accepted with a
key that was withdrawn long before.

**Test.** `test_known_key_works_while_its_server_is_slow` in `test_credential_sources.py`.
