# Latency during large deletes

## Problem

During the delete of a directory of 5 million files, the PUT p99 was 2,039 ms against a quiet 86 ms. The target is twice
the quiet value. The delete starts a purge, vacuum, and the repack of tapes that it leaves two thirds dead.

## Isolating the cause

Seven VMs, 4 million files, 2.7 million deleted. Each part was switched on in turn for 15 s or more, beside 100 PUTs and
GETs a second from 32 threads. The ranges are of p99 values over 5 s.

| Running | PUT p99, ms | Catalog CPU | WAL, MB/s | Standby's lag, MB |
|---|---|---|---|---|
| Nothing | 38-57 | 33% | 1 | 0.0 |
| The walk of the directory, two threads | 42-47 | 42% | 14 | 0.2 |
| The purge of files, one thread | 41-50 | 43% | 11 | 0.2 |
| The repack of 40 tapes | 55-74 | 45-65% | 5-20 | 0.7 |
| Vacuum | 45-46 | 35% | 1 | 0.0 |
| Two purge threads, repack and vacuum | 84-203 | 68-76% | 18-29 | 0.6-3.7 |

No part is the cause alone. Together they slow every commit: the gateways' backends wait on `SyncRep` and `WALWrite` and
for a core, and hardly ever on a lock. The link to the standby carries 60 MB/s and was not full.

Two more causes made that seconds:

- **The probe.** Its 16 threads could not keep 100 a second once a PUT and a GET took 160 ms. It now has 128.
- **A defect in the limit on repacks.** A tape's other copy may start over the limit, and is recognized by its equal live
  bytes. With many equal tapes that exemption chained, and all of them started. It now covers `tape_copies` tapes.

## Changes

Full size, one run a row, p99 in ms. A quiet cluster has 35 for PUT and 28 for GET.

| Step | Directory: PUT, GET; purged | Listed paths: PUT, GET; acknowledged |
|---|---|---|
| Before | 2,039, 148; 172 s | Not recorded; 38 s |
| No repack starts during a purge (a trial in SQL, still with 16 probe threads) | 105, 88; 130 s | 4,102, 157; 47 s |
| The limit on repacks holds, one purge thread, 128 probe threads | 59, 38; 190 s | 68, 59; 29 s |

In the middle row the unlimited repacks that followed the directory's purge ran throughout the listed delete, with the
catalog at over 90% CPU. No catalog call of a PUT took over 100 ms, so the 4 s arose in the probe or on the buffer nodes.
It was not traced further, and did not recur. The last row's changes were not measured apart at full size.

Only a repack that nothing needs yet waits for the purge. One for a deadline or a shortage of scratch tapes does not. The
second purge thread joins once the purge is 180 s behind, which protects the 300 s target on a slower catalog.

Pacing by commit latency was planned and not built. One thread is already a duty cycle, since it idles during each commit.

## The listed paths

GET was then still 2.1 times the quiet value, with the catalog at 80% CPU while the requests ran. That reproduces on one
machine when the primary has four cores of its own. They were 96 to 98% busy, and samples of `pg_stat_activity` showed the
gateways' backends running or in `SyncRep`, and rarely behind a lock. Three deletes, the purge and vacuum each want a core.

1.5 million paths of 3 million, three members, the variants in turn. The other cores of the machine were busy. The quiet
GET p99 was 9 to 10 ms in the first row, 11 to 12 in the last, and 8 to 19 in the others.

| Variant | GET p99 during the requests, ms | Until purged | Acknowledged, s |
|---|---|---|---|
| Before | 56, 54, 60 | 38, 36, 41 | 10.0, 10.0, 10.1 |
| One statement for each directory, not each path | 52, 40, 49 | 36, 27, 31 | 6.6, 5.3, 5.6 |
| That, and one long list at a time | 58, 36, 39 | 37, 26, 31 | 10.8, 9.1, 10.7 |
| That, but only the purge waits for the lists | 32, 38, 65 | 33, 26, 34 | 5.4, 4.8, 5.4 |
| All three (chosen) | 19, 23, 18 | 25, 22, 21 | 9.0, 8.2, 8.2 |

The first guess was that cheaper deletes would do. They only shorten the overload. Neither limit helps much alone; together
they leave one bulk transaction running, as during a directory's purge. Smaller batches are not possible, because a request is
atomic. The purge waits for at most 60 s, so that a stream of lists cannot stop it. It ends 4 to 7 s later than before.

The cost is throughput: long lists from all clients together run at about 150,000 paths a second, on any number of cores.

On the seven VMs, 5 million paths were acknowledged in 37 s in both of two runs. Neither gave valid latencies. In one, an
aborted measure had left 7.5 million recalls queued and the drives down: PUT and GET had 105 and 57 ms during the requests,
against 46 and 33. In the other, the hosts took 38 to 52% of two VMs' CPU time, and the quiet p99 (184 and 133 ms) exceeded
that during the requests (134 and 102). The full-size figures in docs/performance.md are therefore from one machine.

### Absent paths

Each absent path had walked from the root to insert its placeholder. Now one statement inserts those of a directory, and
a placeholder for an absent directory covers everything in it. Three rolled-back calls each, in ms:

| 50,000 paths in 50 directories | Before | After |
|---|---|---|
| All exist (six calls) | 402-647 | 380-460 |
| Half are absent | 1,300-1,523 | 500-618 |
| All but one are absent | 1,676-1,832 | 586-631 |
| Their directories are absent too | 2,709-2,732 | 191-195 |
| For comparison, 2,000 files in 2,000 directories | 54-112 | 77-153 |

Checking the absent paths in one snapshot, without placeholders, would not be linearizable: a PUT to one of them could be
acknowledged after the check, and a later GET still read a file whose delete has not committed.

## New WAL segments

Later, with three members on 8 cores, a purge still raised the PUT p99 from 15 to 113 ms while half the cores idled. Samples of
the wait events showed `SyncRep`. A purge fills a 16 MiB segment about every second, and until old ones are recycled, the
primary and each standby fill the next with zeros while all commits wait. PUT p99 during the purge of 500,000 files against
quiet, in ms, one run each:

| | On disk | In RAM |
|---|---|---|
| 0d23ab8 | 59 against 25 | 144 against 12 |
| `wal_init_zero = on` | 74 against 36 | 124 against 7 |
| `wal_init_zero = off` (chosen) | 19 against 15 | 23 against 17 |

A sync of a sparse segment also allocates blocks. One client's median PUT on disk took 18.2, 18.0 and 14.8 ms, against 15.3,
16.1 and 16.9. Creating segments ahead in the supervisor would avoid both costs. It was not built, because it would write
into a directory that PostgreSQL and the election both interpret.

## Two lists at a time

The second record of each name made a listed path about twice as costly, so two long lists now run at once. 500,000 paths take
4.4 to 6.1 s, against 4.9 to 5.4 s on 0d23ab8. With one at a time, a million had taken 19 s against 8. The price is latency on 8
shared cores: the PUT p99 during the requests is 95 to 125 ms, against 215 to 249 on 0d23ab8, and 56 in one run in RAM with one list.

## What remains

- **A primary with four cores** has a GET p99 of 1.8 to 2.1 times the quiet value until the purge ends.
- **The postponed repack** runs after the purge, and the p99 is then 99 and 70 ms. That window also held the last 3 s of an
  index rebuild. Files of 100 bytes are the worst case: the same drives move a few real files a second.

## The purge as a pipeline

The second record of each name made the purge of a directory 1.4 times as slow as on 0d23ab8. One thread now walks the
directories while another destroys the files. That shortens the elapsed time, and saves no CPU time. Two threads for the
files were not tried again, because they would also run after a listed delete, whose latency is already over its target.

`fta-bench control-plane --set catalog_members=1 --files 2000000 --tapes 2000 delete-directory delete-list` on one 8-core VM,
one run a row, in this order. Scaled down: each delete takes a million files. The pipelined build also records the deleted files.

| Build | Directory purged, s | PUT p99 meanwhile; quiet, ms | List acknowledged; purged, s | PUT p99 until purged; just before the list, ms |
|---|---|---|---|---|
| 7c99c7a, one thread | 33.0 | 16; 17 | 7.5; 29.1 | 28; 15 |
| 0d23ab8 | 23.5 | 64; 20 | 8.4; 27.2 | 202; 198 |
| Pipelined | 23.7 | 19; 11 | 7.9; 30.8 | 37; 44 |
| 0d23ab8 | 21.6 | 59; 12 | 7.6; 27.2 | 132; 123 |

The listed delete is unchanged, and its 37 ms misses twice the quiet 11 ms. The p99 was 44 ms before the list began, so the
work that follows the directory's purge is a suspect. It was not traced.

## At full size

With 10 million files, the pipeline purges a directory of 5 million in 144, 120 and 128 s, against 141, 154 and 125 s on 0.1.0.

**The repack is what raises the latency of the listed delete.** On a cluster that has deleted nothing else, the PUT p99 until the
list is purged is 9, 18 and 16 ms against a quiet 8, 18 and 14. After the directory's purge it is 133 to 148 ms before the list
even begins, and 41 to 126 ms during it. That repack moves files of 100 bytes, which is the worst case.

**A list is purged 15 to 29% more slowly than on 0.1.0,** in 185, 169 and 171 s. It has no directory to walk, so one thread
does all the work. Profile of a directory of a million files on a slow VM, in µs of the backend's elapsed time for each:

| Step | Directory | List |
|---|---|---|
| Detach the names; of which marking their second records | 18; 14 | In the request |
| Remove the second records (`confirm_deletes`), which 0.1.0 does not have | 7 | The same |
| Remove the file, its segments and its jobs | 25 | The same |

A second thread would close the gap, at the cost of the latency that the section on [the listed paths](#the-listed-paths) gained.
The purge is within its 300 s, so it stays at one.
