# X79: the alarm predicts a finish for work that makes no progress

**Found by.** An independent black-box test of the tape tier, run by a model.

**How it showed.** The alarm of a stuck repack said "its predicted finish is in 3 s" for minutes.

**Cause.** The forecast assumes that all work proceeds, except for three known obstacles.

**Fix.** The leader records when each tape's reclaim last advanced. After twice the latency of one file, the alarm gives the
time without progress instead. A new leader starts that time at zero.

**Test.** `src/scheduler/repack_starter_test.cc`.
