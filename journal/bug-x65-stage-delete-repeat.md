# X65: the repeated DELETE of a stage request answers 404

**Found by.** An independent black-box test of the election, run by a model.

**How it showed.** After a failover, a DELETE that had removed its request answered 404.

**Cause.** The call had no stored outcome, so the gateway's own retry found nothing.

**Fix.** That of [X38](bug-x38-late-attempts.md). The client library's special case for a 404 on a retry is gone.

**Test.** `test_stage_release_and_delete_are_executed_once` in `tests/system/test_repeated_requests.py`.
