# X62: a release under an ended request drops other pins

**Found by.** An independent black-box test of the clients, run by a model.

**How it showed.** A job released a file under the id of its deleted or expired request. The user's other request lost its
pin, and the file was evicted.

**Cause.** An id without a row was taken for the placeholder that `gfal-evict` sends.

**Fix.** Only a string that cannot be an id is a placeholder. An unknown id of 32 hexadecimal digits releases nothing:
the answer is 200, with each path under `failed`. A first version answered 404, which would have failed cleanup scripts that
worked before.

**Test.** `test_release_under_an_ended_request_keeps_other_pins` in `tests/system/test_cli_outcomes.py`.

**The fix was incomplete.** An independent test of the fix, run by a model, dropped the other pins with an id in
upper case, and with `fta release --request` and a truncated id. Ids now ignore case, and `fta` refuses a malformed one. Test:
`test_release_under_a_mistyped_request_id_keeps_other_pins`.
