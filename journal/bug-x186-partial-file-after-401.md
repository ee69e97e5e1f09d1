# X186: `fta get` discards its partial file on 401

**Found by.** An independent black-box test of the clients, run by a model, as a lead.

**Symptom.** If the token had expired by the time a download was resumed, `get` removed the partial file, and the next run began at byte 0.

**Cause.** Only a retryable error kept the file.

**Fix.** 401 and 403 keep it too. They say nothing about its bytes, which the final checksum still verifies.

**Test.** `test_get_keeps_its_partial_file_if_the_token_is_refused` in `test_cli_destinations.py`.
