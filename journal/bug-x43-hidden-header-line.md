# X43: an empty header line hides the next

**Found by.** An independent black-box test of access control and input handling, run by a model.

**How it showed.** A PUT with an empty `If-None-Match` line, and then `If-None-Match: *`, replaced the file. So did one with
`Content-Range`.

**Cause.** Every handler read only the first line of a field.

**Fix.** List fields are read as one list. The gateway refuses a request whose lines of a single-valued field differ, before
any handler runs.

**Test.** `test_empty_header_line_does_not_hide_the_next` in `tests/system/test_ambiguous_requests.py`.

**The fix was incomplete.** An independent test of the fix, run by a model, found that the operator's routes bypass
that check. An empty `Idempotency-Key` line hid the key, so a repeat lifted a later protection. Both kinds of route now share
`parse_request_identity`. Test: `test_operator_call_refuses_an_unusable_idempotency_key`.
