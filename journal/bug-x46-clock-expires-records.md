# X46: a clock step expired the delete log and stage requests

**Found by** independent black-box tests, run by a model.

**Symptom.** A catalog clock that was a year ahead for 8 s emptied `fta deletes`, and finished stage requests answered
404.

**Cause.** `expire_records` compared wall-clock timestamps. The lists of purged files had the same mistake, and so did a
record that was written while the clock was behind.

**Fix.** A trigger gives each of these records the service time, and expiry uses only that. Cost: one trigger call for
each delete, stage request and purge batch. Records from before the upgrade start their lifetime again, which avoids
rewriting the tables.

**Test.** `test_records_expire_by_service_time` in `tests/catalog/test_grace_period.py`.
