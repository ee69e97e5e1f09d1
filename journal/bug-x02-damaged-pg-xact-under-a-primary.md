# X2: a primary that read a damaged page of pg_xact discarded rows

**Found by:** the project's own history checker and journal. See [the earlier analysis](damaged-pg-xact.md).

**How it showed:** Acknowledged files answered 404 on all members, and vacuum could then loop (seed 6471).

**Cause:** Those files have no checksums, and a request could read the page before the check that ran twice a second.

**Fix:** The [page guard](bug-x01-damaged-page-under-a-primary.md) covers `pg_xact`. A pass reads few of its pages, so the supervisor records all of them before the first start of a copy.
This prevents the damage; it does not repair a catalog that already has it.

**Test:** `test_zeroed_page_of_pg_xact_hides_no_row` in `tests/system/test_page_guard.py`. On 36844ca the table was empty.
