# X116: One gateway's expired certificate fails commands

**Found by.** An independent black-box test of the clients, run by a model.

**Symptom.** With one of three certificates expired, most `fta` commands exited with status 1 and "check BEARER_TOKEN".

**Cause.** A failed verification had the code `unauthenticated`, which clients and nodes treat as final.

**Fix.** It is `unavailable`, like any other failure of one server. `fta` still exits with status 1 at once if no endpoint is
verified.

**Test.** `test_command_skips_an_endpoint_with_an_unverified_certificate` in `test_credential_sources.py`.
