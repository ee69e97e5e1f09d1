# Per-file costs of the control plane

## Problem

The first run of `fta-bench control-plane` with 10 million files missed four targets. With one catalog member on an
8-core VM and all other roles on a second one, it recalled 3,900 files/s, archived 840 files/s of the 2,100 that it
accepted, and the leader's tick had a p99 between 100 and 200 ms. With three members, a large delete raised the PUT p99
from 38 to 480 ms.

Costs below are from `track_functions` on that two-VM cluster, before and after, with the catalog's cores saturated. They
are wall times of single runs, so they include waiting for a core. The end-to-end figures in docs/performance.md cover
all changes together; only these function costs separate them.

## What was slow, and what each change gained

| Cause | Change | Before | After |
|---|---|---|---|
| A claim restarted its index scan for each job, and passed all rows that it had already claimed: quadratic in the claim's size | One cursor and one `UPDATE` for each dataset | 1.7 ms a job | At most 0.54 ms |
| Recording a segment took ten statements | One statement for each step of a batch | 310 us a segment | At most 140 us |
| Publishing called `reconcile_file` and its helpers for each replica, and each statement fired a summary trigger | `publish_replica_batch`, and `reconcile_locked_files` on the view `file_states` | 530 us a file | About 220 us |
| Cancelling compared each row with a list of 10,000 ids, and reconciled each file alone | A hashed `IN`, and the same set-based reconcile | 114 s for 5 million files | 53 s |
| Every drive fetched 500 jobs each second and read 13 of them | The page is three times what the drive took from the last | 87 s in `get_recall_jobs` | 13 s, for 60% more files |
| A reroute ran in the leader's transaction, job by job | Set-based, and beside the tick | 68 ms a tape, up to four tapes a tick | 29 ms, none in the tick |
| `queue_deltas` grew to 46 MB in one burst. It is never truncated, so every later tick scanned all of it | Read it by index | 18 ms a view | 7 ms, with fewer deltas too |
| A tape server started a thread for each recalled file, and kept only 64 idle connections to a node | A thread pool, and 512 connections | 55% of the machine in the kernel | Not measured alone. Peak memory fell from 150 to 90 MiB |
| Each upload ran its own inserts, two of them with triggers | `begin_upload_batch` and `commit_upload_batch` | 1.25 ms a commit | Not measured alone. Accepted PUTs rose by about 10% |

## Wrong guesses

- The limit of 16 deliveries seemed to cap recalls at 500 files/s. It applies to each drive, so 400 drives have 6,400 in
  flight, and the limit was the catalog's CPU.
- Views were expected to be cheaper than functions everywhere. For one row they are slower, because the executor
  initializes every subplan: lookups fell from 10,050 to 7,900 a second until they too became one statement for each batch.
- Vacuum could dirty 800 MB/s and does not wait for the standby, so it looked like the cause of the PUT p99 during
  deletes. A tenth of that rate showed no gain: the p99 went from 62 to 124 ms with one member and from 480 to 2,000 ms
  with three, though the other changes also sped up the competing repack. The slower rate stays only because the long
  runs were made with it.
- `getrusage` reported 550 MiB for a scheduler. That was the benchmark's own memory, kept across `exec`.
- A `FOR` loop over the claim's query would prefetch, and so lock, ten rows that a claim of one large file does not
  take. Other mounts would skip them and could see an empty queue. Hence the explicit cursor.

## Left alone

Queueing costs about 100 us of catalog time a file, mostly two heap and four index inserts. On the VMs it also fills the
link to the standby: 57 to 67 MB/s of WAL, with the standby 10 MB behind.

The later work has its own entries: [the leader's tick and takeover](leader-tick.md), and
[latency during large deletes](delete-latency.md).

## Lookup p99 from one client

It seemed to have risen from 8.8 to 13.8 ms with `look_up_entry_batch`. The first call on a connection plans that larger
statement and takes 12.3 ms; later ones take 0.7 to 0.9 ms. The scaled-down run measured for 0.67 s, so its p99 was one of
those first calls. Over 4 s the same code gives 8.5, 7.3 and 5.9 ms. Nothing was changed.

## Pin expiry scanned every pin

`expire_pins` took 60 ms twice a second during a recall, with nothing due. `pin_expires_at_s + 0 <= now` hides the range
from the planner but still implies `IS NOT NULL`, so it selected the partial index and read all of it. With `coalesce` the
function is no longer among the calls over 15 ms.

## The audit

With an empty buffer, `check_invariants` is the whole time: the statement alone took 117 s on 10 million files, while a second audit took
103 s. The profile on 2 million files is flat:

| Check | Share |
|---|---|
| Every required copy is in its pool (a sort and two joins of all copies) | 33% |
| Every row has a file | 21% |
| Tape totals | 20% |
| Names against files, both ways, and parents | 20% |
| Lost files and queue totals | 6% |

| Variant, 2 million files, one run each on a busy machine | CPU-s |
|---|---|
| As it is | 11.2 |
| One join of segments and files for both the totals and the orphans | 12.2 |
| JIT | 15.7 |
| Merge joins only | 17.0 |
| `work_mem` large enough that no hash spills | 19.6 |

None gains, so it stays at about 10 us a file on one core. Parallel workers were not measured. They would take cores from
clients, and a parallel hash join fails where `/dev/shm` is small.

With 1.1 million replicas on each buffer node the audit takes 182 s, and the catalog is idle for most of it. A node was
then 80% idle and reading 43 MB/s, with one thread waiting for a file read. Concurrent reads were not tried.

## Hot tapes

With half the jobs on ten tapes, the other drives were within 1 to 6% of the reference in one run, and 11 to 18% below it in
the next. That comparison was unsound: at 12,000 files/s most mounts ended inside the window, so the reference had 28
mounts, which shared the cluster with fewer reading drives. Drive rates now cover the first third of the window.

Median files/s of an ordinary drive, in alternating runs on one cluster each, with 390 to 400 such mounts (320 at *):

| Cluster, jobs queued | Limited by | Even | Skewed | Means |
|---|---|---|---|---|
| 16 cores, 2 million | Not determined | 39.1, 36.9 | 35.1, 36.2 | -6% |
| The same with the primary alone on 8, 1 million | Not determined | 23.4, 25.9 | 24.3, 26.1 | +2% |
| Two 4-core VMs, 1 million | CPU of the buffer and tape nodes' VM | 4.5, 4.4, 4.8*, 6.5 | 4.7, 5.9, 3.6, 5.3 | -3% |
| Seven VMs, 5 million | Kernel time of the buffer nodes, as the busiest resource | 29.1, 26.7 | 23.4, 23.6 | **-16%** |

Two further runs of the second row (skewed 21.5, then even 11.5) are left out, because other work had filled the machine.
In the first three rows a hot drive runs at the others' rate, within 8%, so it takes no larger share.

The profiles show no cost of a long queue. Catalog time in the window, from `track_functions`:

| | 16 cores: even; skewed | Seven VMs: even; skewed |
|---|---|---|
| All functions, s | 51.3, 50.1; 52.5, 51.9 | 51.5; 43.6 |
| `publish_replica_batch`, s | 24.8, 24.6; 25.5, 26.4 | 24.4; 20.8 |
| `get_recall_jobs`, ms a call | 2.7, 2.7; 2.7, 2.6 | 2.7; 2.2 |

No other function appeared; in particular the suspected reroutes of hot tapes did not.

**The last row's difference is not explained.** No hot tape was even mounted in those runs: they were queued last, and older
queues took all drives. (They are now queued first.) So the tape servers and buffer nodes got the same kind of requests in both,
and the catalog, a third idle, did less work in proportion. The buffer nodes used 44 to 63% of their CPU in the kernel in both,
for fewer files in the skewed runs. The hosts took up to 21% of a VM's time in these windows. Noise would fit, but two runs of each
cannot show that, and a run with the hot tapes mounted was not completed there. The product was not changed.

With the hot tapes queued first, `3cab85f` then ran at full counts on one 32-core machine: three members, 10 million files
on one disk, 5 million jobs, and two soak runs beside it. Files/s, in the order run:

| Run | Ordinary drives: minimum, p10, median | Hot drives: median | Total | Decision p99, ms |
|---|---|---|---|---|
| Even | 4.5, 7.2, 9.7 | | 4,124 | 53 |
| Skewed | 6.0, 8.8, 10.9 | 11.0 | 4,698 | 45 |
| Skewed | 9.1, 12.2, 17.3 | 17.3 | 6,777 | 34 |
| Even | 12.0, 15.4, 18.9 | | 7,420 | 43 |
| Even | 10.5, 12.4, 15.1 | | 6,328 | 41 |
| Skewed | 12.5, 16.5, 19.0 | 19.5 | 7,189 | 31 |

All ten hot tapes were read throughout, at the others' rate. The ordinary drives' mean is 8% higher with them, which is
less than the spread between equal runs. So no slowdown shows, but one of 10% could hide in that spread.

## Periodic queries and clock steps

`get_index_statement` takes 1.3 to 2.5 ms, and 13 to 16 ms when a backend first plans it. Every 5 s, that is at most 0.3% of
a core, so it stays.

`lower_future_times` now repairs every stored timer after a backward clock step; `resume_deferred` and `get_purge_lag` have no
rule of their own. A delete from the future has no lag, so the second purge thread joins later. `ClusterState::get_age_s`
remains, because the alternative is to rewrite the creation times of millions of jobs.

## Earlier figures

| Seven VMs, one run each | The per-file code of `baseline` | After this entry's changes and the tick's |
|---|---|---|
| Queue 5 million recalls | 85 s | 56 s |
| Recalls a second with 5 million; 500,000 queued | 5,175; 5,580 | 12,242; 12,209 |
| Mount decision p99; takeover | 200-500 ms; 4.9 s | 43 ms; 3.5 s |
| PUTs archived a second | 1,973 for 1 minute | 2,778 for 10 |
| Directory purged; PUT and GET p99 meanwhile | 127 s; 478, 115 ms | 190 s; 59, 38 ms |

The first run with 50 million files, on two 8-core VMs and with two purge threads, gave 6,026 lookups/s, 70 s to queue, 137 s to
purge the directory and 26 s for the listed paths, with a PUT and GET p99 of 43 and 35 ms against 20 and 15.

On `1a0cd4f`, with all roles on one 32-core machine and data in RAM, the mount decision's p99 was 55.7 ms over 553 ticks
(view 39.7, decide 19.3, apply 37.0), against the target of 50. Earlier code gave 31 to 53 ms on one machine, at half the recall
rate or less, so this single run does not show whether the code or the load is the cause. It was not profiled.
