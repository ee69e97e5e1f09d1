# X3: a repeated PUT restored a deleted file after damage

**Found by:** the project's own documented limits.

**How it showed:** With a zeroed page of `request_outcomes` under the primary, a repeat stored its file again.

**Cause:** The missing outcome looked like a first attempt. Two cleared bits of `pg_xact` could hide the second record too.

**Fix:** The [page guard](bug-x01-damaged-page-under-a-primary.md) fails both reads, and an intact member takes over. The limit remains for a sole copy that was damaged while it was stopped.

**Test:** `test_repeated_put_restores_no_deleted_file_after_its_outcome_is_zeroed` in `tests/system/test_page_guard.py`.
