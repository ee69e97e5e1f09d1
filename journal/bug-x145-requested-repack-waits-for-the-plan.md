# X145: a requested repack waits up to half a mount cycle

**Found by.** A rerun, by a model, of an independent black-box test of the grace period.

**How it showed.** With real drive timings, the only drive was idle for 52 s after `fta tape repack`. The tape was erased after
160 s, and the test allows 150.

**Cause.** Since X78 the leader admits requested repacks in its reclaim plan, which it caches for up to half a mount cycle.

**Fix.** A new request ends the cached plan. Cost: one more plan for each tick with a new request.

**Test.** `RequestedRepackDoesNotWaitForTheCachedPlanToExpire` in `src/scheduler/repack_starter_test.cc`.
