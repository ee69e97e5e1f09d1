# X19: five stalls that were never explained

**Found by.** The project's own history checker and benchmarks. Each happened once, and its logs are lost, so every cause below is an inference.

| Stall | Attempts | Result |
|---|---|---|
| A buffer node froze for 11 minutes (seed 902) | The seed twice more, and [573 repeats of its fault](fault-campaign.md#a-buffer-node-that-stopped-responding) | Not reproduced. A SIGSTOP from another cluster's launcher would fit, and that path is closed |
| No status for 120 s after clock jumps (5049) | [Longer jumps](primary-stalls.md#reproduction) | The same symptoms were reproduced, and their cause is fixed |
| A start failed over a missing `replicas/ff` (3003) | The seed once more. 200 scans of a replica store, as the checker makes them, during its removal | 60 scans failed over a missing shard, two of them over `ff`; the checker has tolerated that since 75f62f1. A node lists each shard just after it has created it, so only a removal from outside can fail its start in this way |
| A run of three rolling restarts exceeded 55 s | 15 trials of `bench/catalog_failover.py` | No stall. One trial took 10 to 37 s, so three can exceed 55 s on a loaded machine. The slowest request of a trial took 0.29 to 3.4 s |
| A cut-off primary stalled requests for 2.7 s | 15 trials | Reproduced by CPU starvation: 1.9 to 4.9 s in ten trials at load averages of 358 to 496, and 1.2 to 1.6 s in five at 159 to 298. In the worst, PostgreSQL took 2.1 s from the end of its recovery to its first connection. Each trial needed one promotion |

The trials used the release build with its data in RAM, uploads of 10 MB/s, and 32 cores that other work overloaded.

**Fix.** None beyond those, because no defect was reproduced. The watchdog [now covers requests and drives](bug-x19-watchdog-omits-requests-and-drives.md),
so a stall of those threads leaves their stacks.
