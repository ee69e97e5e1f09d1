# X12: some deletes are reclaimed only after an operator acts

**Found by.** The project's own documents, which stated the limits.

**How it showed.** A pool that is full to within its tapes' unused ends, a tape with a disputed file, and sole copies behind
an unreadable label in a full pool miss the deadline.

**Cause.** In the first and third case no tape has space for the live files. In the second the catalog does not know which
bytes are live.

**Fix.** None; the bug is open. Each way out erases a tape while it has a needed copy: the files would depend on the buffer
alone, or a dispute would be decided by guessing. That risks confirmed data to gain space. A repack that does not fit now
holds no buffer space, and its alarm gives the command.

**Test.** Expected failures in `tests/system/test_reclaim_progress.py` and `tests/catalog/test_repack_admission.py`.
