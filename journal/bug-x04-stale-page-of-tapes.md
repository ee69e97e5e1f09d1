# X4: a stale page of tapes lost a disable or a retirement

**Found by:** the project's own documented limits.

**How it showed:** A disabled tape was enabled again, and tapes whose deletes were lost stayed disputed.

**Cause:** `tape_ends` repeats only the generation and the end of data, so nothing restored the other columns.

**Fix:** The [page guard](bug-x01-damaged-page-under-a-primary.md) fails the read, and an intact member takes over. The limit remains for a sole copy that was damaged while it was stopped.

**Test:** `test_stale_page_of_tapes_enables_no_tape` in `tests/system/test_page_guard.py`. On 36844ca the tape was enabled.
