# X32: files stayed `LOST` although a copy was intact

**Found by** independent black-box tests, run by a model.

**Symptom.** One tape was missing, and the other copy had two transient read errors or a damaged label. Every recall
went to the missing tape.

**Cause.** With no healthy copy, `queue_recalls` preferred the tape that was being repacked, which is the missing one.

**Fix.** Unhealthy copies are ordered by their errors in this recall, and then with absent bytes last, so each gets its
turn. A file with an untried copy behind an unreadable label is `UNAVAILABLE`, not `LOST`. One whose every copy has
failed is still `LOST` until a retry succeeds, because nothing shows that a copy is intact before it is read.

**Test.** `tests/catalog/test_unhealthy_copies.py`.

**Still open.** That `LOST` also follows I/O errors that showed no wrong byte, because a segment has one flag for both
kinds of failure. No fix was attempted. `test_read_errors_alone_do_not_make_a_file_lost` is the expected failure.
