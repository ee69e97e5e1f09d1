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

**The remaining window.** A tape server that stalled between that call and the erase still erased a tape whose `tape
disable` had succeeded. No check in the server closes that window, so the command now waits. The call records a permit in
`erase_permits`, which ends with the drive's confirmation, the end of its mount, or the release of the cartridge.
A lease expiry does not end it, because the server may only be paused. `tape disable`
fails with a retryable error while a permit is in force, and warns if one was. Cost: a third catalog call for a mount
that erases.

The expected failure asserted that the command succeeds during the stall and that the data survives. It is replaced by
`test_disable_succeeds_only_after_a_permitted_erase_and_reports_it` and
`test_restart_of_a_tape_server_ends_its_permit_to_erase`.

**A removed server.** At first the restart or removal of the node ended a permit too. An independent test of that fix, run by
a model, paused the server and ran `fta node remove`: the command succeeded, and the resumed server erased the tape. Neither
event shows that the process is gone. The cartridge's lock does, so the command now asks a live server of the library whether
it is free. Cost: with an unconfirmed permit, the command fails while no server of the library is up, although the tape is
disabled. The test is `test_permit_of_a_removed_tape_server_ends_only_with_its_process`.

**A wrong warning.** A review by a model suspected that the command can report an erase that had ended long before. It did if that erase
ended while a `tape enable` was committing: the enable missed the permit, and the erase still saw a disabled tape. A disable of an enabled
tape now removes its ended permits. The test is `test_erase_that_ends_during_an_enable_is_not_reported_to_the_next_disable`.
