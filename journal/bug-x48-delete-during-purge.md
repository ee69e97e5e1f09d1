# X48: a delete during a purge had no grace period

**Found by** independent black-box tests, run by a model.

**Symptom.** On an overloaded catalog, a few of 150 tapes were erased seconds after the delete of their file.

**Cause.** The purge's timestamp is that of its statement, so it could precede the delete that it processed. The
scheduler took that order to mean that the deleted files had been erased.

**Fix.** The comparison is gone: the record of the erase clears the purge's service time.

**Test.** `DeleteTimestampAfterItsPurgeKeepsTheGracePeriod` in `src/scheduler/grace_period_test.cc`.
