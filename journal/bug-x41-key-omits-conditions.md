# X41: a key does not cover the request's conditions

**Found by.** An independent black-box test of the names and requests, run by a model.

**How it showed.** A lead from reading the code, confirmed by the test: a MOVE with `Overwrite: F`, a PUT with
`If-None-Match: *` and a DELETE with `Depth: infinity` got the outcome of a request without that header.

**Cause.** The fingerprint had only the paths.

**Fix.** `request_outcomes.conditions_digest` (migration 21). It is a column of its own, so that an outcome that 36844ca
stored still matches its repeat.

**Test.** `test_key_covers_the_conditions` in `tests/system/test_repeated_requests.py`.
