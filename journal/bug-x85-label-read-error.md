# X85: an I/O error in a label never counts against the tape

**Found by.** An independent black-box test of the tape tier, run by a model.

**How it showed.** A recall stayed `SUBMITTED`, the copies stayed healthy although every verification failed, and good
drives were suspended.

**Cause.** Only wrong bytes in a label or last trailer were a finding. An I/O error there just failed the mount, and
counted against the drive.

**Fix.** The error is a finding too. After three failed mounts in a row, in two drives if the library has them, the
copies count as lost but salvageable, and are read past the label.

**Test.** `tests/system/test_tape_progress.py`.

**Regression.** An independent test of the fix, run by a model, let all reads of a library fail. Within seconds a mounted tape
counted as lost, and its repack then made intact files `LOST` until the outage was over. An I/O error now counts against a
tape only if the drive can read its first or last byte, or has read another tape between two of its failures. Cost: a wholly
unreadable tape in a library that reads nothing else keeps its copies, under the alarm of a failing tape. The test is
`test_read_outage_of_the_library_costs_no_copy`.
