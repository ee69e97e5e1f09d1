# X57: A damaged signing key replaces a good one

**Found by.** An independent black-box test of access control, run by a model.

**Symptom.** After one flipped bit in the private number, signed URLs and new tokens got 401, with no alarm.

**Cause.** The file holds the public key too, and OpenSSL does not compare the two when it parses.

**Fix.** `derive_public_key` calls `EVP_PKEY_check`. Running nodes keep their keys under an alarm, and no node starts with
such a file. Unlike TLS files, signing keys have no stored fallback, which could bring a retired key back.

**Test.** `test_signing_key_with_a_wrong_private_number_is_refused` in `test_credential_sources.py`.
