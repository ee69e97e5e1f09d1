# The commit of each published figure

The source changed after most measurements, and the machines to repeat them all were not available.

| Commit | Sections of [performance.md](../docs/performance.md) |
|---|---|
| 74dac49 | Against 36844ca. The failover under load (`bench/catalog_failover.py`) was not run. The later d3dec97, which narrows two fixes, is unmeasured |
| 83fa71d | The table of the catalog's failover |
| 8f7dd00 | The lab's day at load 5; against earlier versions; 500 nodes; machines of one core; recovery times |
| d16526f or e783f23 | The others, except the run on 500 machines, which is [earlier](large-run.md) |

8f7dd00 adds to e783f23 the slow start of a term, three fixes of a member's recovery, the expiry of cached stage statuses, and the tape server's
small-file window and heap trim. It also has `syncfs`, whose removal is the only change in 83fa71d.

## Repeated on 8f7dd00 by another method

| Measure | Result |
|---|---|
| Load 5.5 for 1,080 s, seeds 931 to 933, in RAM, with six clusters on 32 cores | All meet the gates. The p99 waits are 29.4 s for archive, 34, 39 and 35 s for interactive recalls, and 124 to 125 s for campaigns |
| Load 4 with a reclaim deadline of 600 s, seeds 937 to 939, on that machine's disk | **937 misses the archive gate** with 44 s. A fault campaign overloaded the machine near the end of the traces. The other two meet the gates. The reclaim delays are 537, 472 and 556 s |
| The control plane with 10 million files, one run | Queueing takes 57 s; 6,202 recalls a second; decision p99 48 ms; takeover 2.8 s. The directory's delete is acknowledged in 8 ms and purged in 106 s; the listed one in 33 and 136 s. **Lookups reach only 4,430 a second,** which was not examined |

## 7e00eed against 36844ca

The figures of 74dac49 replaced these, which have the same commands and seeds, on another 32-core AMD EPYC VM. 7e00eed has the page guard and saves
each acknowledged position. `bench/catalog_failover.py` was part of these runs, but did not start without `psycopg2`.

| Measure | 7e00eed | 36844ca |
|---|---|---|
| **Load 5 for 80 s** | | |
| CPU-seconds of the cluster | 345, 343, 333 | 312, 326, 320 |
| Of which the three catalog members | 247, 247, 238 | 216, 228, 223 |
| Put p99, ms | 18, 18, 17 | 54, 19, 16 |
| Archive p99, s | 29.3, 29.3, 29.2 | 29.2, 29.2, 29.3 |
| Interactive p99, s | 33.1, 31.2, 29.6 | 32.4, 31.9, 27.8 |
| Campaign p99, s | 57.7, 64.9, 67.7 | 61.1, 64.1, 60.3 |
| **Median 1 kB PUT on an idle cluster, ms** | | |
| No backup node | 10.1, 10.1, 10.3 | 4.6, 7.1, 7.1 |
| A synchronous backup node | 12.4, 12.3, 12.8 | 5.9, 8.6, 6.7 |
| **PUT sent just after the primary is paused, s** | | |
| No backup node | 0.74, 0.72, 0.75 | 0.65, 0.64, 0.70 |
| A synchronous backup node | 0.82, 0.81, 0.80 | 0.70, 0.72, 0.72 |

By the medians, the cluster takes 7% more CPU time, a small PUT 3 to 6 ms longer, and a failover 0.09 s longer. Every replay met the gates, with no
violation, refused put or unfinished work.

74dac49 and 7e00eed were not run against each other. Their median CPU times are close (336 and 343 s), while that of 36844ca differs between the two
series (293 and 320 s). The rise from 7% to 15% therefore does not establish that the fixes after 7e00eed cost CPU time.
