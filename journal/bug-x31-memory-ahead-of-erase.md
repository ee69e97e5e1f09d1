# X31: the cartridge memory had the new generation while the old data remained

**Found by** independent black-box tests, run by a model.

**Symptom.** An older copy of a library passed the scan and the audit. Files showed `TAPE` with a copy that did not
exist, and deleted files were back.

**Cause.** Any mount wrote the catalog's generation to the memory, also a read during the grace period. A copy from that
time had the current generation, and old data as long as the files written later.

**Fix.** While the previous generation's tail remains, the memory keeps its generation. A write session erases, flushes,
updates the memory and then writes. Cost: one more flush for each mount that erases and then writes.

**Test.** `test_scan_finds_an_old_disk_with_other_data_of_the_recorded_length[deleted]` in
`tests/system/test_copy_evidence.py`. The [check of headers](bug-x31-scan-trusts-length.md) covers this case too.
