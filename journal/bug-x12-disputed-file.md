# X12: a disputed file keeps the deleted files of its tape

**Found by.** The project's own documents, which stated the limit.

**How it showed.** A tape with one disputed file misses the reclaim deadline until the dispute ends.

**Cause.** Such a tape is neither repacked nor truncated, because either member's record of the file can be the right one.

**Attempt.** `is_tape_disputed` ignored a disputed file whose segment precedes the first dead byte, so that a suffix repack
could leave it in place. The expected failure then passed. But if a stale page holds the position of the file's copy before
a rewrite to the same tape, the current copy looks like dead bytes, and all counts agree: the attempt truncated that tape
from 630 to 210 bytes and discarded the copy. The primary cannot tell the two cases apart, so the attempt was undone, and the
bug is open. Not tried: a drive could read every header of the suffix and compare it with the disputed ids. That would still
leave the deleted files before the disputed one.

**Test.** `test_dead_bytes_after_a_disputed_file_can_hold_its_current_copy` in `tests/catalog/test_lost_prefixes.py` refutes
the attempt. `tests/catalog/test_repack_admission.py` has the expected failure.
