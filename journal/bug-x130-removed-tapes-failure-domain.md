# X130: removed tapes count in the failure domain check

**Found by.** An independent black-box test of the operator's tools, run by a model.

**How it showed.** After a tape was added to the wrong library and removed, `class define` refused two pools in different
libraries.

**Cause.** `check_failure_domains` read all tapes.

**Fix.** It skips removed ones.

**Test.** `test_removed_tape_has_no_failure_domain` in `tests/catalog/test_removed_media.py`.
