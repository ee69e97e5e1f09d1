# X32: files stayed `LOST` although a copy was intact

**Found by** independent black-box tests, run by a model.

**Symptom.** One tape was missing, and the other copy had two transient read errors or a damaged label. Every recall
went to the missing tape.

**Cause.** With no healthy copy, `queue_recalls` preferred the tape that was being repacked, which is the missing one.

**Fix.** Unhealthy copies are ordered by their errors in this recall, and then with absent bytes last, so each gets its
turn. A file with an untried copy behind an unreadable label is `UNAVAILABLE`, not `LOST`.

**Test.** `tests/catalog/test_unhealthy_copies.py`.

**Second cause.** A file was also `LOST` after I/O errors that showed no wrong byte, because a segment had one flag for
both kinds of failure. `segments.has_wrong_data` now tells them apart, and such a file is `UNAVAILABLE`. It stays in
`lost_files`, so the count, the alarm, the audit and `fta lost` still show it, and `fta put` still sends it again. A copy
that an earlier release marked has no recorded cause, and counts as wrong until its next reads. No cost. The tests are
`test_read_errors_alone_do_not_make_a_file_lost` and, in `tests/system/test_copy_evidence.py`,
`test_file_with_only_read_errors_is_listed_but_not_lost`.
