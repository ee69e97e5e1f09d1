# X183: An idle gateway has no issuer keys, and a slow key server never loads

**Found by.** An independent black-box test of the clients, run by a model.

**Symptom.** During an outage of the key server, gateways that had not yet seen a token of the issuer answered 503 to all of them.
A key server with a latency of 4 s never loaded, although the documented limit is 30 s.

**Cause.** The reload thread started at the first token. The download also had an undocumented timeout of 3 s without progress.

**Fix.** A buffer node starts the thread when it starts. Only the limit of 30 s applies after the TCP connection. A failed load is
repeated within 10 s, so that a failure at the start does not leave a gateway without keys for `key_refresh_s`.

**Cost.** Idle gateways contact the key server too. A server that accepts a connection and stays silent raises the alarm after 30 s
instead of 3 s.

**Test.** `test_idle_gateways_have_keys_for_an_outage_of_the_key_server` and `test_keys_load_from_a_server_with_a_high_latency` in
`test_credential_sources.py`.
