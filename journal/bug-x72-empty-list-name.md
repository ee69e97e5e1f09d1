# X72: an empty list name ends the request

**Found by.** An independent black-box test of earlier leads, run by a model.

**How it showed.** `release --request ID --from-file ""` dropped all pins, with status 0.

**Cause.** An empty value looked like an absent option.

**Fix.** It is a usage error, also for `tape dump --extract`.

**Test.** `test_empty_list_name_ends_no_request` in `tests/system/test_cli_outcomes.py`.
