# X207: a push with `Overwrite: F` replaces a file on XRootD

**Found by.** An independent black-box test of the clients, run by a model.

**Symptom.** The push reported success, and the remote file was replaced.

**Cause.** The gateway relied on `If-None-Match: *`, which XRootD ignores.

**Fix.** It also sends HEAD first, and fails if that finds a file. At such a destination, the check is not atomic.

**Test.** `test_exclusive_push_keeps_an_existing_file_on_xrootd` in `tests/system/test_third_party_copy.py`.

**Still open.** A file that appears between the HEAD and the PUT. Expected failure: `test_exclusive_push_keeps_a_file_that_appears_before_its_put`.
