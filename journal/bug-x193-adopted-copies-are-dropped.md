# X193: an accepted older catalog erased the only real copies

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** The lost commits had migrated files to new libraries, and the former ones had been decommissioned. After the acceptance, the
adopted copies were dropped and erased in favour of those in the former libraries. The bytes remained only in `unrecorded/`.

**Cause.** A copy outside the file's class is dropped once the class's copies look healthy. The acceptance finds erased tapes only in the
libraries of the machines on which it runs.

**Fix.** The adoption of such a copy requests a read-back of the class's copies, and no file drops a copy while one that remains
awaits its read-back.

**Cost.** One verify mount for each tape with such a copy. If its library is gone, the adopted copies stay, and `fta class migrate` to
their class is the way to end that state.

**Test.** `test_copy_adopted_from_another_pool_stays_until_the_recorded_one_is_read_back`.
