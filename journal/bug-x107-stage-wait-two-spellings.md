# X107: `fta stage --request` waits for a complete request

**Found by.** An independent black-box test of the clients, run by a model.

**How it showed.** A request that listed `/a b` and `/a%20b` was complete, and the command waited until its timeout.

**Cause.** It compared the number of distinct decoded paths with the number of entries.

**Fix.** It ends when no entry is waiting.

**Test.** `test_stage_ends_for_a_request_with_two_spellings` in `tests/system/test_cli_outcomes.py`.
