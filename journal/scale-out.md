# Scaling out

## Problem

The lab needs 10 GB/s of ingest to two tapes and 4.2 GB/s of recalls. The test machines carry about 250 MB/s each, so
that takes over 200 of them, and over 400 processes on one catalog. The figures are [at the end](#figures-of-these-runs).

## Drives that cannot be fed

With 400 MB/s drives the archive fell behind, while drives were idle and the network half used. The first guess was the
single TCP stream of a large file. Smaller files did not help. Eight workers, 360 MB/s offered with recalls:

| Drive rate | Files | Archived in seconds 15 to 45 | Archive wait p50 |
|---|---|---|---|
| 400 MB/s | 32 MB (400 MB/s offered, seconds 15 to 50) | 283 MB/s | 18.5 s |
| 400 MB/s | 16 MB | 260 MB/s | 18.0 s |
| 100 MB/s | 16 MB | 349 MB/s | 8.0 s |

The scheduler sizes write mounts by the nominal rate, and a drive claims one to three nominal seconds of work, which hides
the backlog. The runs up to 216 workers therefore used 100 MB/s. The scheduler and the claims now follow the observed
rate, and 8 workers with 400 MB/s drives archive 398 MB/s beside 188 MB/s of recalls, with 5 of 16 drives idle.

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

## The first large run: 7.2 GB/s archived, 2.6 recalled

On 216 workers ingest held 10 GB/s, and the catalog had room. The drives moved 17 GB/s of the 24.2 needed (43 MB/s each), with 397 busy.
The network was at half of its mean limit, but the slowest machines were far below the mean, and a tape can be read only
on its own machine: the recall wait was 15 s at p50 and 68 s at p99. Tapes of 3 GB caused about 1,000 mounts. The build
also preceded the 2 MiB drive commands, without which a drive reached 48 to 67% of its rate on one machine.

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

### Nine processes and slow members

That limit leaves a small cluster at ten searches a second for each process. On
[machines of one core](fault-campaign-machines.md#one-cluster-on-machines-of-one-core) the searches left Patroni too little CPU
time to promote before the stall timeout restarted it. To reproduce this, all three members of a default cluster were killed,
and started again under `taskset` on one core of a 32-core machine. Times are seconds until the promotion is approved.

| Variant | Runs |
|---|---|
| No `ftad` running | 4.5 |
| Constant interval | 22.8, 29.3, 35.7, over 45 |
| The interval is a tenth of the outage so far | 10.4, 11.0, 12.7; later 6.5, 6.6, 7.2, 8.1, 8.5, 9.2 |
| The same, and the supervisors poll every 0.4 s instead of 0.1 s | 5.7, 5.8, 6.3, 6.3, 6.3, 9.2 |
| **The interval is a quarter of the outage so far** | 4.9, 5.8, 6.1, 6.2, 6.2, 6.9 |

The quarter is chosen: slower polling would delay every step of an election. The interval still ends at a third of the lease,
so a process finds the new primary at most 1 s late by default.

## Failover under load: every backend plans everything again

Eight machines stood in for 216: each ran 27 buffer nodes and 27 tape servers, with files of 3 MB and drives of 4.5 MB/s.
That gives the catalog the processes and the calls of the large run (100 PUTs and 43 recalls a second) on a 27th of
the machines. The primary and the scheduler on its machine were killed. The election now worked, but the new primary stayed
saturated for 44 s, and 24 live nodes lost their leases.

A transaction cost 3.8 ms of CPU even before the kill. The first guess was cold backends, but only 10 connections opened
in 14 s, and `perf` still showed the parser and the planner. With `autovacuum_naptime = 2s`, a vacuum or an `ANALYZE` of a
queue table invalidates the cached plans every few seconds. Each of 1,200 backends serves about one call a second, spread
over many statements, so most calls were planned anew. One trial per row; rows 2 and 3 ran with `perf` and `track_functions`:

| | PostgreSQL's cores before the kill | New primary saturated for | PUT p99, worst |
|---|---|---|---|
| Before | 5.2 | 44 s | 28.9, 41.0 s |
| Before, profiled | 5.3 | 30 s | 14.4, 20.5 s |
| Naptime 45 s, profiled | 4.2 | 10 s | 13.5, 25.4 s |
| Naptime 54 s, and the first three changes below | 3.5 | 14 s | 10.6, 16.2 s |

No operation failed in any row, and the deep audits were clean. The naptime alone took `poll_replica_notices` from 17 to
7 ms a call, and no live node expired with it. It is now an eighth of the process count, from 2 to 60 s. The separate
gains of the other changes were not measured:

- Heartbeats and node lists have connections of their own, so a third of the backends plan only two functions.
- The probe timeout is a third of the lease if that exceeds 2 s. A busy primary that missed it lost all of a process's
  connections, and had to fork and plan for the new ones.
- A replica on a node that the 24 s old list lacks now refreshes the list. It had deferred 420 archive jobs in the logs
  of a ninth of the processes.
- The list is read at random intervals. Nodes that started together had read it in bursts: 452 calls of 43 ms in one
  12 s profile, and 91 in another.

A connection pooler would remove the cause, but a client's connection could then outlive a restore of the catalog, and
skip the check that every new connection makes. It was rejected for that reason.

## One slow machine

Readers alternated between a file's two replicas, so a slow node got its full share and the drives waited for it. A
reader now prefers a node in proportion to 1 / (4 + its streams)³. Eight workers at the lab's load per machine, one of
them capped at 900 Mbit/s; one trial each:

| Reads | Storing the 11 GB to be recalled | Archive wait p50, p99 | PUT p99 | Drives waiting for data, of 16 |
|---|---|---|---|---|
| Alternating | 48 s | 13.2, 33.2 s | 20.0 s | 9.0 |
| By streams | 23 s | 9.3, 18.5 s | 11.7 s | 7.5 |

## The runs on 220 workers

The 8-worker rehearsal needed 183 MB/s of network per machine, and its machines had about 300. All 226 together had only
245 (79 to 387), so the planned margin of 60% was 30%. Drives by activity, in seconds 35 to 95:

| | Transferring | Waiting for data | Mount, seek, flush | Waiting for the catalog | Idle | Network, MB/s per machine |
|---|---|---|---|---|---|---|
| Run 1: 4 streams and 500 MB ahead | 69 | 260 | 50 | 5 | 16 | 192 |
| Run 2: 8 streams and 700 MB, recalls to the local node | 69 | 181 | 64 | 6 | 78 | 187 |

Run 1 was limited by the drives' streams: recalls queued up from 330 to 534 jobs, with a median wait of 7.7 s. The two
changes of run 2 were made together, while the machines were held. They cut that wait to 4.6 s and freed 60 drives.

They also slowed the start, which is why run 2 missed over 60 s. Its 190 GB of unarchived files are the steady state (a
flush every 9 s, and the read-ahead), and took 50 s to build up, against 165 GB and 45 s in run 1. Until then files are
recorded more slowly than they arrive: the drives wrote 15 GB/s at 22 s, with 150 of them idle. From 50 s to the kill the
backlog stayed level. The kill should have come 20 s later; the machine time did not allow a third run. The recalls were
offered at 4.45 GB/s, and their queue still grew from 140 to 300 jobs, so they have no margin.

After the kills, the new primary served within 8 s and was saturated for 20 s more. No live node was expired. Neither
were the two dead ones in the 28 s until their restart, so this run did not exercise repair after an expiry;
[lease-expiry.md](lease-expiry.md) has the cause and the fix. The first and
third 8-machine trials above did expire their dead nodes.

The last changes to the catalog's supervisor came after these runs, and have not been run with hundreds of processes.

## Figures of these runs

Workers are virtual machines with 4 cores (AMD EPYC) and 16 GiB, each with a buffer node, a tape server, a library and a
[load generator](../docs/benchmarks.md#many-machines). The three catalog members have machines of their own. The network is
tunnelled through the machines' cores: one TCP stream carries about 55 MB/s, and machines differ by up to five times.

Drives run at 400 MB/s. Scaled down: files are 24 or 100 MB, tapes 5.7 GB, and a load takes 1 s. There is no TLS.

### Scaling

Each worker sends 3 streams of 24 MB files to three other workers for 30 s. The rate is the bytes divided by the time
until the last file is on two tapes. Rates are MB/s per machine, one figure per run; iperf3 ran on all 100 at once.

| Workers | iperf3 | FTA's traffic | Ingest to two tapes | Against the mean of 8 | The same, per iperf3 rate |
|---|---|---|---|---|---|
| 8 | 294, 341, 273 | 223, 234, 195 | 49.4, 53.8, 43.9 | | |
| 32 | 297, 275 | 248, 247 | 51.4, 49.5 | +5%, +1% | +7%, +11% |
| 100 | 289 | 263 | 50.2 | +2% | +7% |

![Rates per machine at 8, 32 and 100 machines](../docs/images/scaling.png)

The target, a loss of at most 10%, is met. On an earlier build, with 8 workers at 240 MB/s, a ninth buffer node was added and another
drained in 22 s; no PUT failed, the rate held, and the deep audit was clean.

### The lab's rates

220 workers with 400 drives; the 6 slowest of 226 were left out. iperf3 gave 248 MB/s per machine (143 to 387). Each
generator uses the buffer node of its own machine. Files are 100 MB, and a recall request has 8 or 9. Rates are GB/s in
seconds 35 to 95. Run 2 adds recalls to the local buffer node and more read-ahead. At 97 s it kills the catalog primary
and one worker's buffer node and tape server, which restart when the load ends, at 125 s.

| Measure | Target | Run 1 | Run 2 | Run 2, seconds 50 to 95 |
|---|---|---|---|---|
| Ingest, two synced replicas | 10 | 10.55 | 10.65 | 10.70 |
| Written by the drives, per copy; includes some repack and deleted files | | 10.07 | 10.17 | 10.55 |
| Files recorded on both tapes | 10 | **9.90** | **9.63** | 10.40 |
| Recalls | 4.2 | **4.02** | **4.17** | 4.21 |
| Idle drives | | 16 | 78 | 73 |
| PUT latency p50, p99, worst | | 3.3, 9.7, 23.9 s | 4.6, 21.2, 36.0 s | |
| PUTs; recalled files, every byte checked | | 10,120; 3,960 | 13,359; 5,256 | |
| Delete campaign; files read or deleted right after their PUT | | 440; 440 | 438; 657 | |
| Failed operations; items in the clean deep audit | 0 | 0; 44,916 | 0; 53,824 | |

**All three rates held at once for 45 s. Over the required 60 s, archival and recalls miss by up to 4.4%:** the write
queue reaches its steady depth only after 50 s. After the kills, ingest was under half its rate for 5 s, archival for
10 s and recalls for 15 s. The dead worker's leases had not expired when it restarted, because slow answers of
the catalog restart their timeout; that delay is [now bounded](../docs/liveness.md#leases).
