# X48: enabling a retired tape ended its grace period

**Found by** independent black-box tests, run by a model.

**Symptom.** A tape that was retired, disabled and enabled again was erased at the next library scan.

**Cause.** Retiring a disabled tape writes off its dead bytes, and the grace period applied only to a tape with dead
bytes.

**Fix.** It depends only on an unerased purge. For the same reason it now covers deleted files that the truncation of a
lost tape moves into the tail.

**Test.** `RetiredTapeKeepsItWithoutDeadBytes` in `src/scheduler/grace_period_test.cc`, and
`test_enabled_retired_tape_keeps_its_grace_period` in `tests/catalog/test_grace_period.py`.
