# X155: `fta stage` reported a file without a pin as pinned

**Found by** an independent black-box test of the clients, run by a model.

**Symptom.** A staged file was replaced while the command waited for another. The status was 0, and the new file could be evicted.

**Cause.** The final check of X68 asked only for each path's locality.

**Fix.** It looks up each path, and requires a pin. Cost: one request for each file in place of one for 100,000; `--no-wait` makes none.

**Test.** `test_stage_fails_for_a_path_whose_pinned_file_was_replaced` in `tests/system/test_cli_pins.py`.

**A review**, run by a model, found that any pin satisfied the check. If another user had pinned the new file, the status was 0, and that
user's release evicted it. The lookup now counts only the pins of the command's request. The same test covers it.
