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

With half the jobs on ten tapes, the other drives' p10 and median rates were within 1% of the reference in one run, and the
minimum 6% lower. In the last run the total was 6% lower, and the drives 11 to 18% lower, against a reference of only 28
mounts: at 12,000 files/s most mounts end inside the window. The cause of the 6% was not profiled. The runs follow each other
on one catalog, so a comparison in alternating order, with a shorter window, is still needed.
