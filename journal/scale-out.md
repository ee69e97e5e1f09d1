# Scaling out

## Problem

The lab needs 10 GB/s of ingest to two tapes and 4.2 GB/s of recalls. The test machines carry about 250 MB/s each, so
that takes over 200 of them, and 434 processes on one catalog. The figures are in `docs/performance.md`.

## Drives that cannot be fed

With 400 MB/s drives the archive fell behind, while drives were idle and the network half used. The first guess was the
single TCP stream of a large file. Smaller files did not help. Eight workers, 360 MB/s offered with recalls:

| Drive rate | Files | Archived in seconds 15 to 45 | Archive wait p50 |
|---|---|---|---|
| 400 MB/s | 32 MB (400 MB/s offered, seconds 15 to 50) | 283 MB/s | 18.5 s |
| 400 MB/s | 16 MB | 260 MB/s | 18.0 s |
| 100 MB/s | 16 MB | 349 MB/s | 8.0 s |

The scheduler sizes write mounts by the nominal rate, and a drive claims one to three nominal seconds of work, which hides
the backlog. All later runs used 100 MB/s. Measuring the drives' real rate in the scheduler is the proper fix, and is
not done.

## The catalog's load

| Run | Transactions/s | Primary's 8 cores | Note |
|---|---|---|---|
| 32 workers, idle | 860 | 42% | Polls capped at 400/s per role; default timers |
| 100 workers, idle | 740 | 45% | Heartbeat 2 s, notices 1 s. `list_nodes` alone took 0.9 s per second |
| 100 workers, 280 files/s of 24 MB | 1,750 | 95% | Saturated: 363 of 914 connections active |
| 216 workers, idle | 500 | 33% | Polls at 200/s per role, 8,000 node rows/s, heartbeat 3 s, notices 2 s |
| 216 workers, 140 files/s of 100 MB | 1,440 | 78% | |

By their intervals, the original polls of 216 workers come to 6,500 transactions a second; that was not run. Calls are
batched within a process, which gains nothing when each of 434 processes makes a few. The changes:

- Tape servers and buffer nodes lengthen their idle polls with their number (`node/poll_interval.h`). A mount order
  waits up to 1.1 s longer at 216 servers. Clusters of up to 10 tape servers and 20 buffer nodes are unchanged.
- The node list was read 100 times a second whatever its length. It is now limited by rows too, and is up to 24 s old at
  434 processes. Placement is random by weight and skips nodes that fail probes, so it tolerates that.
- Files of 100 MB cut the calls per byte, but a drive read only 64 MiB ahead, so one stream would have fed it.
  `drive_read_ahead_bytes` was added and set to 320 MB.

These changes and the longer timers were made together, so their separate gains are not known.

## Why the large run missed

Ingest held 10 GB/s, and the catalog had room. The drives moved 17 GB/s of the 24.2 needed (43 MB/s each), with 397 busy.
The network was at half of its mean limit, but the slowest machines were far below the mean, and a tape can be read only
on its own machine: the recall wait was 15 s at p50 and 68 s at p99. Tapes of 3 GB caused about 1,000 mounts. The build
also preceded the 2 MiB drive commands, without which a drive reached 48 to 67% of its rate on one machine. That is
the likeliest cause, and is not confirmed: the run that would have shown it was lost to the defect below.

## No failover with 434 processes

After the primary was killed, no member led for the remaining five minutes. Every waiting call searched for the primary
ten times a second, and a search costs each member a fork and a SCRAM exchange. The supervisors' own queries timed out
behind those, so they refused each promotion ("PostgreSQL is not a running standby"). A rehearsal with 8 workers had
passed, with a worst PUT of 11 s: a small rehearsal cannot show this. The generators reported 5,061 failed operations.

`SearchLimiter` now holds the whole cluster to about 150 searches a second while no primary is known. One trial each,
with 451 idle processes on 35 machines:

| | Promotion after | A PUT sent at the kill |
|---|---|---|
| Without the limit | 66 s | No answer in 30 s |
| With it | 6 s | 201 after 8.6 s; all 451 nodes alive afterwards |

The loaded run on 216 machines has not been repeated with it.
