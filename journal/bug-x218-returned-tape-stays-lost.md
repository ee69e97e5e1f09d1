# X218: files stayed `LOST` after their tapes had returned

**Found by** an independent black-box test of the operator's tools, run by a model.

**Symptom.** After a mistaken `replace-disk` of both libraries and the return of their disks, intact files were `LOST` until a recall
or the next sweep of their tapes, whose delay grows to 43 minutes.

**Cause.** Nothing withdrew the finding that a tape's copies were absent. Reads of the empty tape had also marked them as having wrong data.

**Fix.** The library scan reports a lost tape whose cartridge has the recorded label, generation and length again. Its copies then count like those
behind an unreadable label: the files are `UNAVAILABLE`, and the sweep restarts at once, reads them and rewrites them.

**Cost.** The scan reads the label of each lost tape. A cartridge that returns only in part, or for a second time in one generation, is found by the sweep or a recall as before.

**Test.** `test_files_are_no_longer_lost_once_their_replaced_libraries_return`.

**Still open.** The two cases under Cost. Expected failure: `test_intact_file_is_no_longer_lost_once_a_part_of_its_tape_returns`.
