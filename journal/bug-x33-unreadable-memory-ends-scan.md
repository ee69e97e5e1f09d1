# X33: one unreadable cartridge memory ended every scan

**Found by** independent black-box tests, run by a model.

**Symptom.** With `EIO` on one `.memory` file, a missing tape later in the library was never found, and no tape server
of the library started.

**Cause.** The scan and the audit returned the first cartridge's I/O error as their own.

**Fix.** Such an error is a finding about that tape, whose length is still checked. The scan logs it, and the audit
reports `unreadable_tape`. A load of that tape still fails: treating the memory as blank would overwrite the evidence
for R7 after a transient error.

**Test.** `test_unreadable_cartridge_memory_hides_no_other_tape` in `tests/system/test_copy_evidence.py`.

**The alarm.** The scan did not report the finding to the catalog, so the status had no alarm while no mount needed the
tape. It now stores each change of the error in `tapes.scan_error`; the servers share their scans, so an alarm of the
scanning server would outlast the repair. No cost. The test is `test_unreadable_cartridge_memory_raises_an_alarm`.
