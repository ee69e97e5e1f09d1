# The commit of each published figure

The source changed after most measurements, and the machines to repeat them all were not available.

| Commit | Sections of [performance.md](../docs/performance.md) |
|---|---|
| 7e00eed | Against 36844ca. `bench/catalog_failover.py` was part of those runs, but did not start without `psycopg2`, so the failover under load is unmeasured |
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
