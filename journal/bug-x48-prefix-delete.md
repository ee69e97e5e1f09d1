# X48: a delete in a tape's prefix shortened the grace period

**Found by** independent black-box tests, run by a model.

**Symptom.** With `delete_grace_fraction = 0.5`, a second delete on a truncated tape ended the first one's period after
22% of the deadline.

**Cause.** The period was capped by the tape's planning deadline, which is early if a second repack must follow the
erase.

**Fix.** Only the oldest delete caps it, as documented. To keep the second delete's deadline, its repack no longer waits
for the erase: `should_repack_before_erase` starts it at the time at which the tape used to be erased.

**Test.** `PrefixDeleteDoesNotShortenIt` in `src/scheduler/grace_period_test.cc`.
