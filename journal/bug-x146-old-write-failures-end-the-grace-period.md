# X146: the failures of a past outage end a grace period

**Found by.** A review of the code by a model. It was reproduced in unit tests of the policy.

**How it showed.** A write overwrote a tape in its grace period although a blank tape worked (D6): one that had failed eight
times in an earlier outage, or one whose retry was a second away.

**Cause.** Only a recorded segment clears `write_failure_count`, and a tape with eight failures ranked behind the tapes in their
grace period, so it was never tried again. A tape that waited for a retry was no alternative at all.

**Fix.** The failures count only if the last followed both the queue's oldest job and the pool's last successful write. A write
waits for a retry as long as for a library outage. Cost: each bad tape fails once more before a grace period is waived, and that
write can wait 10 minutes. An outage that lasts longer still waives it, as the documented exception allows.

**Test.** `WriteFailuresOfAPastOutageDoNotEndIt` and `WritesWaitOnlyBrieflyForTheRetryOfAnotherTape` in
`src/scheduler/grace_period_test.cc`.
