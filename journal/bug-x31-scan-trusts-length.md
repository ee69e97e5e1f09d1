# X31: the scan trusted a tape's length when its memory lagged

**Found by** independent black-box tests, run by a model.

**Symptom.** As in [the other cause](bug-x31-memory-ahead-of-erase.md). An old disk with an unrecorded tail passed in
the same way, within one generation.

**Cause.** A memory whose end of data is behind the catalog's is normal after a crash, so the scan and the audit
compared only the length.

**Fix.** In that case they read the label, and the headers of the live segments after the remembered end. The tape is
lost from the first that differs. The last trailer alone would not do, because a retry can write the same last file
after other ones.

**Test.** `test_scan_finds_an_old_disk_with_other_data_of_the_recorded_length[unrecorded]` in
`tests/system/test_copy_evidence.py`.
