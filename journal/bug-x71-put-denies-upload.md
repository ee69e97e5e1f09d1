# X71: `put` denies an upload that committed

**Found by.** An independent black-box test of earlier leads, run by a model.

**How it showed.** The 201 was lost and the file changed before the retry. The command said "nothing was stored".

**Cause.** The message described only the last attempt.

**Fix.** Once an attempt has sent the last block, the message says that it may have been stored.

**Test.** `test_upload_whose_response_was_lost_is_not_denied` in `tests/system/test_cli_uploads.py`.
