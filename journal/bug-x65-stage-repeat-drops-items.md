# X65: a stage repeat drops its spelling and lifetime

**Found by.** An independent black-box test of earlier leads, run by a model.

**How it showed.** A second call under one key got 201, but its spelling had no entry and its longer `diskLifetime` had no
effect.

**Cause.** The insert ignored a path that the request had already.

**Fix.** `merge_stage_targets` applies the rule that holds within one call: all spellings, and the longest lifetime.

**Test.** `test_stage_repeat_adds_its_spelling_and_lifetime` in `tests/system/test_repeated_requests.py`.
