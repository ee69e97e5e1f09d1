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

## What remains

- **GET during the listed delete** is 2.1 times the quiet value, and PUT 1.95 times. For its first 29 s the three clients
  each keep a backend busy, and the catalog runs at 80% CPU. Afterwards it runs at 50%, as during the directory's delete.
  Slowing those clients would use the spare half of the 60 s target; that was not tried.
- **The postponed repack** runs after the purge, and the p99 is then 99 and 70 ms. That window also held the last 3 s of an
  index rebuild. Files of 100 bytes are the worst case: the same drives move a few real files a second.
- **On one machine,** with two purge threads, GET was 2.1 to 2.7 times the quiet value. One thread was not measured there.
