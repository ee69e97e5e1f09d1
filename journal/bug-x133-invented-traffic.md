# X133: the status page invents traffic

**Found by.** An independent black-box test of the operator's tools, run by a model.

**How it showed.** With all drives down, `class set` added both ingest and drain, and a delete added drain.

**Cause.** Every positive delta of the unarchived bytes counted as ingest, and every negative one as drain.

**Fix.** A delta records its statement's operation, in a new column. Ingest is the inserts, and drain the net result of the
updates.

**Test.** `test_traffic_counts_only_uploads_and_archived_files` in `tests/catalog/test_status_accuracy.py`.
