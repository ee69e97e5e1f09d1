# X173: a copy of a marker ends a running request

**Found by.** A review of the fix for X89, run by a model.

**How it showed.** The destination of a recalling `fta get` was copied. Another `get` into the copy made the first fail with
`stage request ... does not exist`.

**Cause.** The copy of the request's marker was not locked, so it looked like that of a killed command.

**Fix.** A marker contains its own inode number, and counts only while that matches. On a file system that changes inode numbers,
or after a move to another one, a killed command's pins last for their 6 hours, or until `fta release --request`.

**Test.** `test_copy_of_a_marker_does_not_end_a_running_request` in `tests/system/test_cli_destinations.py`.
