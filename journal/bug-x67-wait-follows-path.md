# X67: `put --wait-archived` succeeds without a tape copy

**Found by.** An independent black-box test of the clients, run by a model.

**How it showed.** An archived file was moved to the upload's name during the wait, and the command exited 0.

**Cause.** It polled the path's locality.

**Fix.** Once the path is no longer waiting, one lookup checks both the file id and the locality. Cost: one more request for
each file.

**Test.** `test_wait_for_tape_follows_the_uploaded_file` in `tests/system/test_cli_uploads.py`.
