# X85: an I/O error in a label never counts against the tape

**Found by.** An independent black-box test of the tape tier, run by a model.

**How it showed.** A recall stayed `SUBMITTED`, the copies stayed healthy although every verification failed, and good
drives were suspended.

**Cause.** Only wrong bytes in a label or last trailer were a finding. An I/O error there just failed the mount, and
counted against the drive.

**Fix.** The error is a finding too. After three failed mounts in a row, in two drives if the library has them, the
copies count as lost but salvageable, and are read past the label.

**Test.** `tests/system/test_tape_progress.py`.
