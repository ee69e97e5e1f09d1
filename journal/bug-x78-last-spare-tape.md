# X78: the last spare tape can be retired or removed

**Found by.** An independent black-box test of earlier tests' leads, run by a model.

**How it showed.** `tape retire` and `tape remove` accepted the only scratch tape of a full pool, and later deletes were
never reclaimed.

**Cause.** `retire_tapes` checked the space only if files had to move, and exempted every pool that was left with one tape.

**Fix.** The check applies to every enabled tape of a pool that has files. A last tape needs no spare only if it is empty.

**Test.** `tests/catalog/test_repack_admission.py`.
