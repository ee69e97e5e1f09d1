# X5: a migration to fewer copies kept a corrupt one

**Found by** the project's own documentation, as a limit, and reproduced by a black-box test that a model ran.

**Symptom.** The remaining copy was silently corrupt. The good one was dropped and erased within seconds.

**Cause.** The switch of class trusted the catalog's record that a copy was healthy.

**Fix.** If the final class has fewer copies, the switch requests a read-back of each remaining segment
(`read_backs.sql`), and waits. A verify mount reads only those segments; a corrupt one is rewritten from the other
copies and read back again. A recall was rejected as the evidence, because a file on disk has none, and a verification
of the whole tape, because it takes hours for one file. Cost: such a migration reads every remaining copy, on at most a
quarter of the drives plus one.

**Test.** `test_migration_drops_a_copy_only_after_a_successful_read_back` in `tests/catalog/test_read_backs.py`, and
`test_migration_to_fewer_copies_repairs_a_corrupt_remaining_copy` in `tests/system/test_copy_evidence.py`.

**A regression,** found by an independent review that a model ran on a real cluster: under steady recalls from the
remaining copy's tape, or steady writes to it, the migration never finished. A verify mount waited for a tape with no mount,
and any recall stopped it at once. `interleave_read_backs` now stops a mount after 10 mount cycles and puts the read-back
next, and recalls stop that only after 2. Cost, not measured: those recalls wait for up to 2 cycles and one file. Test:
`src/scheduler/read_back_test.cc`.
