# X39: `fta put` stores 0 bytes

**Found by.** An independent black-box test of the clients, run by a model.

**How it showed.** A file was empty during the scan and written before its upload. `put -r --force` replaced the good version
with an empty file, with status 0.

**Cause.** The upload used the scan's size, and the check for changes ran only with the last block, which an empty upload
lacks.

**Fix.** The size comes from the open file, and a read past it must find nothing.

**Test.** `test_file_that_is_written_after_the_scan_is_stored_whole` in `tests/system/test_cli_uploads.py`.
