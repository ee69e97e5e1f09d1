# X151: `fta get -r` installed a truncated file with status 0

**Found by** an independent black-box test of the clients, run by a model.

**Symptom.** A directory with an interrupted download was uploaded with `put -r`. Every later `get -r` of it gave the
interrupted file only the bytes of that partial file.

**Cause.** The archived partial file had exactly the name that the download uses as its own partial file, and replaced it.
The download verified its open descriptor, and then renamed by path.

**Fix.** A download's partial files avoid every name of its tree. A download or extraction also checks that the name still refers to its
open file, after the lock and before the rename, which covers other commands.

**Test.** `test_archived_partial_file_is_downloaded_like_any_other` and `test_get_fails_if_its_partial_file_is_replaced` in
`tests/system/test_cli_destinations.py`.
