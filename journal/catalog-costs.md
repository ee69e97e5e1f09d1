# The catalog's CPU time

## Problem

On 0d23ab8, PostgreSQL took 530 of the 700 CPU-seconds of `lab_day.py --load 4 --duration-s 120` on an 8-core VM, with
`pg_stat_statements` on. That was 162,000 transactions and 405,000 plans. A tiny file's way from PUT to two tapes cost 2 ms of
it. The targets were a third of the cluster's time, and twice the PUT rate.

## Roofline

One file needs two calls that its client waits for, and a share of two claims, two records and two polls for notices. It
inserts 13 rows and 27 index entries, updates 3 rows and deletes 5, in 4.8 kB of WAL without page images. At the measured 2.5 µs
for each such step, that is about 120 µs on the primary, and each standby repeats it. The rest is probes that check conditions.

A transaction costs about 1.4 ms whatever it holds: 0.3 for the dispatch, 0.4 in WAL senders, receivers and replay, 0.4 in the
catalog server, and the commit. The main job has 67 PUTs a second, so its calls seldom meet, and the 26,000 uploads, lookups and
releases that clients wait for each pay that alone.

## Changes

| Change | Its own effect |
|---|---|
| Uploads link names, store outcomes and queue jobs in sets; unusual requests still go one by one | Commit, below |
| One inlined recursive query resolves a path, and paths of one directory share it | Localities and lookups, below |
| A claim walks each directory once, not each path twice | Claim, below |
| The purge takes its locks and the sizes from one `DELETE` | 6 of 30 µs a file, by `auto_explain` |
| [Stage polls](stage-polls.md), claims, records and polls for notices share a transaction every 40 ms | Stage polls: 3,500 transactions, not 32,700 |
| A batch of several calls delays the next by up to 8 ms | Uploads in a batch: 28, not 8 to 12 |
| A generated binary search replaces dynamic SQL, and `ANALYZE` runs less often | 21,000 plans. A run of half the length had made 111,000 |
| The leader's view omits unchanged drives | Its last statement takes 0.4 ms, not 2.7 |
| The leader's calls use the backends that are reserved for leases | View p99 during recalls: 58 ms, not 159, on different VMs |

CPU time of one backend in µs a file, with 20,000 files in batches of 50 to 200, and no standby. The versions alternated on one VM.
The new one includes the checks of R10, wake-ups, the pin budget and popularity.

| Step | 0d23ab8 | Now |
|---|---|---|
| Begin an upload | 94, 99, 93 | 70, 75, 72 |
| Commit it | 261, 282, 267 | 145, 183, 192 |
| Claim two copies | 160, 165, 161 | 117, 121, 101 |
| Record them | 222, 236, 238 | 189, 249, 169 |
| Two notices | 66, 71, 71 | 105, 95, 99 |
| Evict two replicas; their notices | 101, 106, 132; 199, 175, 190 | 139, 160, 160; 51, 48, 56 |
| Locality on disk | 39, 40, 42 | 16, 18, 18 |
| Lookup by path | 101, 84, 89 | 87, 97, 80 |
| Stage; publish | 65, 64, 47; 115, 116, 119 | 48, 45, 40; 117, 125, 135 |
| Delete a listed path | 5, 9, 9 | 21, 14, 12 |
| Purge it | 18, 29, 25 | 30, 28, 30 |
| Purge a directory's file | 15, 27, 17 | 38, 37, 35 |

## What failed

- **Cheaper SQL alone gained nothing end to end.** Before the catalog server, the set-based uploads and cached polls gave 2,412
  PUTs a second against 2,376, and no less CPU time in the main job. With batches of one to seven, starting a larger plan costs
  what it saves.
- **`DELETE ... USING` a list of ctids** took 45 µs a job, against 11 for `= ANY`. The rule against joins holds for ctids too.
- **Deletes remain costlier than before R10,** because each name's link is marked and later removed. Two lists at a time hide
  that for listed paths. A directory's purge takes 1.2 to 1.5 times as long. Removing links without the mark would save an
  estimated 2 µs, since the trigger still probes for them, and was not built.

## What limits it now

**PUTs** reach 1.4 times the old rate on 8 shared cores. PostgreSQL's three members take 1.6 ms a file, not 2.8, but the buffer nodes
still take 1.0. The SQL profile is flat: commit 29%, claim 25%, record 14%, notices 12%, begin 12%.

**The mount decision** is mostly the policy's walk over 5,000 queues, 23 ms at the median on saturated cores, against 10 for the view.

**The main job** has 72,000 transactions left. Their largest costs are claims (12% of the backends' time), commits of uploads
(11%), the preload (9%) and localities (8%). On 8-core VMs its CPU time followed the hosts' load: 358, 537, 713 and 649 s, with every role in
proportion, against 700 and 851 s for 0d23ab8. Only 713, 851 and 649 ran back to back.

On an idle 32-core machine, alternating, it took 418, 380 and 385 s against 549, 540 and 530: 71%, not a third. PostgreSQL fell from
415 to 238 s. The other processes rose from 125 to 146 s, because the catalog server and supervisors take 48. A third would leave
PostgreSQL 34 s. Sharing transactions between the calls that clients wait for would add to their latency, and was not tried.

## Second round: the fixed cost of a transaction

### Profile of 7c99c7a

One run of the main job with `pg_stat_statements` on, on a nearly idle 32-core machine, took 360 CPU-seconds for 72,000
transactions and 292 MB of WAL.

| Part | CPU-s | Of which |
|---|---|---|
| Backends | 133 | Uploads 18, localities 14, claims 13, dispatch 13, preload 7, publishes 6, the leader's view, notices, `sync_drives`, releases and records 4 each |
| WAL senders, receivers and replay | 58 | 0.8 ms a transaction, mostly system time |
| Supervisors, with the catalog server | 53 | Half in the kernel. Waking the loop after a direct write 5%, the search of all queues 3% |
| Tape servers | 47 | Page allocation 15%, catalog calls 14%, `malloc` 5% |
| Buffer nodes | 43 | Page allocation 12%, catalog calls 17%, `malloc` 8% |
| Schedulers | 10 | |

The percentages are from `perf` on an 8-core VM. A third of 0d23ab8 is 180 s, and the processes outside PostgreSQL alone take
153. No function in them dominates, so the target needs fewer messages, not cheaper ones.

Tiny PUTs on two 8-core VMs reached 4,145 and 3,071 a second against 3,099 and 2,259 (30 s, one run each, with profiling on
for the newer version only). A file cost 1.95 ms: buffer nodes 0.68, backends 0.64, replication 0.22, tape servers 0.15 and
supervisors 0.09. Twice the old rate needs 1.3 ms. The buffer nodes spend half of their time in system calls, for two round
trips to the second replica and one request from each drive.

One quiet client's p50 was 3.38 ms for a PUT and 1.05 for a HEAD, against 2.74 and 0.73.

### Each change by itself

The main job's CPU time varies by 20% between consecutive runs on one 8-core VM. Two versions that run **at the same time**
on one VM share that noise: the roles that a change does not touch then agree within 3%. One such pair a row, in CPU-seconds:

| Change | Without | With | Of which |
|---|---|---|---|
| `Durability::deferred`: background calls use the next quorum commit | 502 | 481 | PostgreSQL 300 to 274. The estimate was 36 s |
| The seven SQL changes below | 420 | 410 | PostgreSQL 243 to 231. The estimate was up to 15 s |
| A direct write completes on its own thread | 497 | 495 | The C++ roles 212 to 206, which is at the limit of the method |
| [The upload pool](upload-pool.md), and huge pages for the backends' heaps | 398 | 382 | PostgreSQL 232 to 219 |

None of the first three changes a quiet client's latency. Deferral does not change the PUT rate of six nodes either: 4,345, 4,385
and 6,191 a second with it, and 4,495, 4,476 and 6,462 without. All stay, for their CPU time.

The SQL changes were: a claim counts the mounts of one dataset; planner settings last for the session; `sync_drives` stores
only changes of cartridge, fault or `mount`; `located_replicas` lists the unavailable nodes once; a wake-up trigger uses an
assignment; a single request locks its incarnation directly; and a lookup by path does not initialize the walk to the root.
They were not timed apart, nor was the admission queue's list of waiting queues.

Small transactions are slow because they are cold. A begin and a commit of one upload execute 3.7 million instructions in
2.6 ms, and 38% of them start plans. CPU time of one backend in µs, for batches of one, with the variants interleaved:

| Variant | Begin | Commit | Lookup of a file | Claim | Empty transaction |
|---|---|---|---|---|---|
| Before | 1,009 | 1,694 | 708 | 1,444 | 201 |
| `glibc.malloc.hugetlb=1` (chosen) | 946 | 1,583 | 666 | 1,325 | 200 |
| `malloc` keeps freed memory | 975 | 1,653 | 693 | 1,390 | 199 |
| Both | 939 | 1,556 | 659 | 1,326 | 199 |
| A superuser, who skips the checks of privileges (rejected) | 989 | 1,638 | 686 | 1,368 | 201 |

The recent checks cost little. The second record of a request's key takes 57 µs of a commit. `select_pin_account` and
`has_hidden_commits` are not among the main job's 90 most costly functions, and an ordinary upload calls neither.

### Dropped or not built

- **An arena for JSON conversions** would save an estimated 1.5%. It made GCC 12 report a warning in `cli/reports.cc`, and was removed.
- **An unreplicated `begin_upload`** would save a quorum commit for each PUT, but a failover would leave replicas whose ids the
  catalog never issued, which halts the cluster (R7).
- **One request for many tiny replicas** addresses about 11% of a tiny PUT's cost, and is the largest remaining item.
- **libpq on the network threads** would remove one or two of the four wake-ups that a call has over a direct connection.

## Profiles of the misses

These are of the final code, from `perf` on all cores of an 8-core VM, with `track_functions` on. The main job's profile above
still holds: the later changes took about 11% from it, mostly in PostgreSQL.

### Roofline of a file

| From PUT to two tapes, in a steady stream | Needed | Measured |
|---|---|---|
| Round trips that the client waits for, beside its own | The second replica, and one quorum commit | Two to the second replica, and one commit |
| Requests of the drives | 2 | 2 |
| Catalog calls | 1, and a share of five batched ones | The same, and 1/128 of a registration |
| Transactions | Near 0 | 0.09; in the main job, about 7 |
| SQL statements | Near 0, in sets | About 15 for a batch of commits. A claim runs a cursor step for each job |
| Rows | 13 inserted, 3 updated and 5 deleted | The same, and the request's second record |
| WAL, kB | 4.8 | 5.4, with page images |
| CPU time of the primary's backends, ms | 0.12 for those rows | 1.04 |

### PUTs: twice the rate, and 80% of it with 500 nodes

CPU time in ms for each PUT. All three runs saturate the VM, so the rate is 8 cores divided by the sum.

| Processes | `control-plane put` | 6 buffer nodes | 250 + 250 nodes |
|---|---|---|---|
| Buffer nodes | 1.04 | 0.76 | 3.48 |
| Tape servers | 0.26 | 0.06 | 1.07 |
| The primary's backends | 1.04 | 0.38 | 1.35 |
| Replication and replay | 0.24 | 0.17 | 0.44 |
| Supervisors, with the catalog server | 0.12 | 0.05 | 0.34 |
| Clients | 0.15 | 0.11 | 0.29 |
| Tape copies for each PUT | 2 | 0.6 | 2 |
| Transactions for each PUT | 0.09 | 0.05 | 0.22 |

**Twice the rate** needs 30% less. The backends' time goes to claims (36%), commits (30%), notices (12%), records (11%) and
registrations (3%). In the buffer nodes, `sendmsg`, `poll` and `recvfrom` take 26%, `malloc` and `free` 12%, and opening files 7%.
The next steps are a claim without a cursor, and one request for many small replicas. Each addresses about a tenth.

**500 nodes** reach 22 to 25%, down from a third, probably because the upload pool raised the rate of six nodes. A gateway among 250
gets four or five PUTs a second, too few to keep a pool. The two clusters also do different work: six nodes postpone 70% of their
archiving. Against a small cluster that keeps up, which is the first column, the CPU times give 41%. Two thirds of the cost is in the node
processes, which would have their own machines. An idle buffer node wakes 68 times a second and a tape server 38 times: 28 and
17 for periodic checks, 10 for the state follower and 8 for the accept loop. Without any idle cost, the sum would fall by a fifth.

**Under overload** the rate is up to 40% below that of 0.1.0 on one VM, and 4 and 18% below on another. The upload pool is not the
cause: on the second VM, the rate was 3,037 and 2,447 with it, and 3,101 and 2,491 without. It was not traced further.

### A quiet HEAD

It takes 0.4 to 0.9 ms longer than in 0.1.0, for a file as for a directory. Of its CPU time, the backend takes 0.94 ms (the
lookup 0.43), replication 0.86, the catalog server 0.41, the gateway 0.29 and the client 0.29. The server's share matches the difference.

| Design | Result |
|---|---|
| The sender writes a message itself, and completes the write itself | Built. No gain in latency shows above the noise |
| Huge pages | Built. 40 µs |
| The network thread sends the query, and wakes the backend's thread afterwards | Not built. It takes one of the four extra wake-ups off the path, about 0.1 ms, but sends under the dispatcher's mutex |
| A separate plan for directories | Not built. It saves at most 0.18 ms, and only for the benchmark's kind of path |
| Reads under a lease, without a quorum commit | Rejected. It would save the replication, but R1 would depend on clocks |

### Discarded runs

Two runs were lost to the measuring scripts, and repeated. One of 600 s had its buffer disks unmounted. One of 2,000 nodes
reused the secrets of the run before, so its nodes rightly waited for their missing disks.

### Memory

The preload of the ten hot tapes sends very large requests. Four backends keep 500 to 760 MB of heap afterwards. The others stayed
under 50 MB through 2.4 million PUTs.
