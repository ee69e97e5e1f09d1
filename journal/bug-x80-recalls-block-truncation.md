# X80: steady recalls keep a tape from being truncated

**Found by.** An independent black-box test of the tape tier, run by a model.

**How it showed.** Users recalled the first files of a tape again and again. Its last files stayed on it past the deadline.

**Cause.** `reclaim_tapes` skipped every mounted tape, and the read mount never ran out of jobs. An erase could neither
interrupt a read mount nor outrank the next one.

**Fix.** A truncation proceeds under a read mount, since it moves no data. Once the erase is late, the leader stops the read
mount, and the erase inherits the priority of the tape's recalls. After a failed mount the reads get a turn, so a tape that
cannot be erased is still read. Cost: those recalls wait for one erase.

**Test.** `tests/catalog/test_repack_admission.py` and `src/scheduler/repack_starter_test.cc`.
