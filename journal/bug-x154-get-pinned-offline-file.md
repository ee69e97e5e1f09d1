# X154: `fta get` failed permanently for a pinned file whose node was down

**Found by** an independent black-box test of the clients, run by a model.

**Symptom.** With only `storage.read` the status was 1, although HTTP GET gave a retryable error.

**Cause.** The command took the refusal of its stage request for the file's outcome, and sent no GET.

**Fix.** It sends the GET, whose answer decides. Cost: one request for each such file.

**Test.** `test_get_without_the_stage_scope_is_retryable_while_a_pinned_file_is_offline` in `tests/system/test_cli_pins.py`.
