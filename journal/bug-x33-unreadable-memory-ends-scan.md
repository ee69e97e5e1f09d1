# X33: one unreadable cartridge memory ended every scan

**Found by** independent black-box tests, run by a model.

**Symptom.** With `EIO` on one `.memory` file, a missing tape later in the library was never found, and no tape server
of the library started.

**Cause.** The scan and the audit returned the first cartridge's I/O error as their own.

**Fix.** Such an error is a finding about that tape, whose length is still checked. The scan logs it, and the audit
reports `unreadable_tape`. A load of that tape still fails: treating the memory as blank would overwrite the evidence
for R7 after a transient error.

**Test.** `test_unreadable_cartridge_memory_hides_no_other_tape` in `tests/system/test_copy_evidence.py`.

**Still open.** The scan does not report the finding to the catalog, so the status has no alarm while no mount needs the
tape. No fix was attempted. `test_unreadable_cartridge_memory_raises_an_alarm` is the expected failure.
