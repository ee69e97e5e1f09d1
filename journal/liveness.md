# Liveness in the catalog server

## Problem

Every heartbeat, node list and idle poll was a replicated transaction. 22 idle nodes made 500 a second. 500 cost the
primary 2 cores and 670 kB/s of WAL, although their intervals had been stretched to fit: a node list was then 31 s old
and a mount order waited 1.25 s. On one 8-core VM, 500 nodes did not even start: after 120 s (three runs) or 300 s (one)
some were still not ready, and the logs of one run show most of them retrying their registration.

## Roofline

An idle node needs two heartbeats a second and no transaction. Between machines, one small message in and out is some
20 µs of kernel time (an estimate), so 500 nodes need 0.02 cores. The 16 transactions a second that remain are the
leader's timers and slow polls and the server's own probes. Their number does not depend on the node count. Each writes
about 170 bytes of WAL. The measured 0.21 cores include them, the WAL senders (0.04) and the supervisor (0.04).

## Steps

`bench/many_nodes.py`, 500 nodes on one 8-core VM.

| Step | Cores of the idle primary, with its server |
|---|---|
| Heartbeats, reports and the node list in memory; wake-ups | 0.385 |
| Unchanged reports are omitted | 0.325, 0.353 |
| Heartbeats leave on a common 50 ms grid | 0.212, 0.216, 0.205 |

**The first guess, that decoding the reports was the cost, was mostly wrong.** A heartbeat took 250 µs in a flat profile,
and still 210 µs without its report. Each one woke a sleeping thread with cold caches, among 500 other processes. Random
jitter, added against thundering herds, had maximized that. In groups of 50 they share the wake-ups. The grid needs only
roughly synchronized clocks, and without them nothing but this gain is lost.

The remaining changes were made together, before 500 nodes could start, and have no figure of their own.

## Decisions

| Question | Chosen | Not built, and why |
|---|---|---|
| How SQL functions see reports | Status and listings get them in their request. Pins and `explain` read a checkpoint, which counters need anyway to outlive a node and its primary | An unlogged table: it is empty after a promotion, and standbys can neither verify it nor plan the functions that read it |
| The slow poll for lost wake-ups | One query a second for all nodes, whose result is returned with the heartbeats | A poll per node every 5 s: 17 kB/s of WAL at 500 nodes, over the target by itself |
| Versions of the node list | Committed, and assigned by their one reader | In memory: after a failover 2,000 nodes would fetch 3 million rows. A counter row would serialize registrations across their commits |
| Buffer reports for placement | 32 per heartbeat, in a sweep | All changes: 4 million rows a second at 2,000 nodes. The 32 oldest changes: when all reports keep changing, a node always gets those of the same heartbeat phase |
| Wake-ups for notices | At most 200 a second in all, oldest first | Unpaced: each archived file would cause two polls in a large cluster |
| Wake-ups for claims | None | A write mount with an empty queue ends within two flush times, so an idle cluster makes no claim. During ingest a job commits every few milliseconds, so a wake-up would precede every claim and save none |
| Takeover by a standby scheduler | After half a lease | A whole lease: leases restart with the primary, so the 3 s would follow the election and leave no margin to 4 s |

A review found a flaw in the committed versions: a restore can undo one that running nodes have seen, and issue it again.
Each answer now carries a checksum of the resulting list, and a node that differs reloads it.

## Lease time

The [earlier rule](lease-expiry.md) restarted all leases after a slow answer of the catalog, and 210 live nodes expired
nevertheless in a failover on 8 cores. The server sees each arrival, so it can tell the cases apart: dead nodes are silent,
whereas overloaded ones are late. Lease time slows to a fifth while heartbeats arrive late or most nodes are silent, and
stops while none arrives. Stopping it during an overload too would keep a dead node's mounts for as long as that lasts.

## Other costs that were quadratic

- Each tape server scanned its whole library: 25 million rows at the start of 1,000 servers with 50,000 tapes. They now share
  a scan through a lock file. Dividing the tapes among the servers would leave those of a dead server unscanned.
- The leader's view compared each drive with an array of all live nodes, and summed all reports, 25 times a second.
- Each upload ranked all buffer nodes, so every gateway kept a connection to every other.

## A machine that is cut off

The first trials had PUTs but no recalls. The standby took over in 2.6 s, yet the first new mount came only after 11.7 and
12.1 s, while archiving went on at its full rate: the running write mounts sufficed. With recalls in the load, it follows the
takeover by 0.04 to 0.07 s. In one such trial without recalls, 0d23ab8 expired 17 live nodes.

## PUTs through 500 nodes on one machine

`bench/catalog_load.py puts puts` on one 8-core VM, with 7c99c7a. The ratio is 40%, against a target of 80%.

| | PUTs a second | Tape copies per PUT | Cores: buffer nodes | Tape servers | PostgreSQL | Supervisors | Context switches a second |
|---|---|---|---|---|---|---|---|
| 6 buffer nodes | 4,347 | 1.1 | 3.32 | 0.44 | 3.13 | 0.27 | 63,000 |
| 250 + 250 | 1,749 | 2.0 | 3.52 | 0.87 | 2.14 | 0.37 | 79,000 |
| 250 + 250, idle | | | 1.00 | 0.45 | 0.09 | 0.15 | 51,000 |

A PUT costs 3.9 ms of CPU time against 1.6, of which 1.0 is the idle cost. The small cluster also postpones half of its
archiving. The guess that hundreds of drives mount for a few files was wrong: the large cluster loaded six tapes.
The profile of `ftad` is flat. Over 40% is in the kernel, led by thread wake-ups and switches; copying the node list is about 1%.

One change was tried: checking the disk's identity every 0.5 s instead of 0.1 s. Context switches fell to 69,000 and 68,000
from 83,000 and 72,000, but the rate was 1,610 and 1,568 against 2,002 and 1,534, so it was reverted. That build also had
unrelated changes. Not built: event-driven replacements for the other 0.1 s timers (prober, state follower, loaded drives).

## 2,000 nodes that join at once

In one trial on seven VMs, a member started 20 s late, and the new catalog had no primary until then. All 2,000 nodes then
joined at once. Four live nodes expired within 8 s, and each revived after about 0.5 s: the scheduler leader twice, and one tape
server of each library, the first of which took 11 s to start. None expired in that trial's failover, or in three trials with an ordinary start.

The suspected cause, which was not confirmed: these are the nodes that receive a list of 25,000 tapes or more. Asio writes 64 KiB
for each turn of a network thread, which was serving hundreds of joins. A heartbeat's answer waits behind that list on the
same connection, and a node sends no heartbeat before it has the last answer.
