# X179: a path outside the stage scope gave status 75

**Found by.** An independent test of the fix for X154, run by a model.

**How it showed.** With `storage.stage` for only part of a tree, `fta stage` and `fta get -r` exited 75, although no repeat can succeed.

**Cause.** A poll gives only a message for a failed file, and `fta` searched it for a text that the gateway does not send.

**Fix.** It matches the gateway's text. `get` sends the GET for such a file, as in X154, because another user's pin can bring it back.

**Test.** `test_path_outside_the_stage_scope_fails_permanently_and_alone` in `tests/system/test_cli_pins.py`.
