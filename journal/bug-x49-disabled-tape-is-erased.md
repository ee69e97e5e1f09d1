# X49: a tape was erased after `tape disable` had succeeded

**Found by** independent black-box tests, run by a model.

**Symptom.** The tape was disabled while a drive was loading it. Seconds later the drive erased its deleted files.

**Cause.** Only `create_mount` checked the flag. It reached a running mount as a request to stop, which a write session
honoured after discarding the tail.

**Fix.** `begin_mount` refuses a disabled tape. The drive repeats that call after its checks and its locate, which can
take minutes, as the last step before the erase. An erase that this call has permitted is not recalled. Cost: one more
catalog call for each mount that erases something.

**Test.** `tests/system/test_disabled_tape.py`, and `test_disabling_a_tape_fences_its_mount` in
`tests/catalog/test_grace_period.py`.

**Still open.** A tape server that stalls between that call and the erase still erases a tape that was disabled meanwhile.
No fix was attempted; `tape disable` would have to wait for the drive. `tests/system/test_disabled_tape.py` has the expected failure.
