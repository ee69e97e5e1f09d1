# X41: a used key confirms other content

**Found by.** An independent black-box test of the names and requests, run by a model.

**How it showed.** A PUT of another length, or of other bytes with the same Adler-32, got 201 under a used `Idempotency-Key`,
and nothing was stored.

**Cause.** The gateway compared a repeat with the first outcome only if it had a checksum, and then only by Adler-32.

**Fix.** A repeat's body is always read, and its length, Adler-32 and CRC32C must be the first's. An outcome that 36844ca
stored has no CRC32C, and is compared without it. Cost: a repeat is no longer answered in place of `100 Continue`, so its
body is sent again.

**Test.** `test_key_does_not_confirm_other_content` in `tests/system/test_repeated_requests.py`.
