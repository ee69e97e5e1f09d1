# X149: an upload of over 24 hours is aborted

**Found by.** A reading of the code by a model.

**Symptom.** A PUT that was still sending failed once its record was a day old.

**Cause.** `expire_records` removes abandoned uploads by their age, and nothing renewed that of a running one.

**Fix.** While bytes arrive, the gateway renews the upload every `idle_timeout_s`, at most 300 s apart. Each costs one commit.

**Test.** `test_upload_that_progresses_outlasts_a_day` in `tests/system/test_long_operations.py`, which ages the record in SQL.
