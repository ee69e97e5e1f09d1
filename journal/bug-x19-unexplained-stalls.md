# X19: five stalls that were never explained

**Found by.** The project's own history checker and benchmarks.

**How it showed.** A buffer node froze for 11 minutes (seed 902), there was no status for 120 s after clock jumps (5049), a
start failed over a missing `replicas/ff` (3003), a rolling restart exceeded 55 s, and a cut-off primary stalled requests for
2.7 s.

**Cause.** Not established. The three seeds were run once each, on a loaded machine: 240 faults, 45,698 operations and no
violation. The checker has gained faults since, so they are not the same schedules. The last two cases were not tried again.

**Fix.** None. The watchdog still omits the threads of requests and drives, so a stall of only those leaves no stacks.

**Test.** `test_stalled_drive_thread_is_reported` in `tests/system/test_watchdog.py`, an expected failure, covers that gap
alone.
