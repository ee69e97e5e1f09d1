# X46: a clock step or skew ended the grace period

**Found by** independent black-box tests, run by a model.

**Symptom.** After a failover to a member whose clock was 5 s behind, or a few seconds with a clock that was 8 days off,
tapes were erased at once.

**Cause.** The period was measured on the catalog's wall clock. A purge timestamp before the delete's was also taken to
mean that those files had been erased.

**Fix.** The period, and the age of the older delete that can end it, use the service time (migration `service_times`).
The purge's time is cleared by the transaction that records the erase, not inferred from an order of timestamps. The
reclaim deadline stays on the wall clock, because an early repack destroys nothing.

Cost: an outage of the scheduler or the catalog extends the grace period by its length, so after a very long one the
erase can be up to one grace period late.

**Test.** `ClockStepDoesNotEndIt` in `src/scheduler/grace_period_test.cc`, and
`test_erase_is_skipped_during_the_grace_period` in `tests/catalog/test_grace_period.py`.
