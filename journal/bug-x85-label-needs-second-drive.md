# X85: a recall behind a damaged label waits for a second drive without limit

**Found by.** An independent black-box test of the tape tier, run by a model.

**How it showed.** With one usable drive, the recall neither completed nor failed, and the drive was suspended again and
again.

**Cause.** `BeginMount` precedes the checks, and reset the count of failed loads that ends such a recall.

**Fix.** A failed check counts as a failed load. One tape suspends a drive once, and an alarm names the tape.

**Test.** `tests/system/test_tape_progress.py` and `tests/catalog/test_tape_failures.py`.
