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

## What remains

- **The leader's tick.** In 4,601 ticks with three members, deciding never took 10 ms. Reading the view took over 50 ms
  in 219 ticks, and committing the decisions in 100 of 930. Both are replicated commits, and the benchmark saturates the
  catalog, at nearly twice the required recall rate. Not tried: a view that does not wait for the standby. Its transaction
  id would have to stay out of the check for a restored catalog, and the second commit would remain.
- **PUT and GET during deletes.** With 10 million files the delete leaves the tapes two thirds dead, which starts their
  repack at full speed beside the purge. With 50 million the tapes are 10% dead, and the p99 is 33 to 43 ms against a quiet
  20 ms. That run also has no standby, so repack and replication are not separated. The probe has 16 threads for 100
  PUTs a second, so above 160 ms for a PUT and a GET its own queue adds to the p99. Not tried: pacing the purge, which
  has time to spare, and the repack by the latency of commits.
- **Takeover** is the 3 s lease plus the first tick. On one machine it rose from 3.6 to 5.2 s. The probable cause, not
  profiled, is that the recalls saturate the disk that also holds the WAL, where single ticks take over 0.2 s.
- **Queueing** costs about 100 us of catalog time a file, mostly two heap and four index inserts. It was left alone.
- **An idle leader** spends 5 ms of catalog time in each tick on the rows of 400 drives. Sending only changed drives
  would remove that. The audit's catalog check is unchanged too.
