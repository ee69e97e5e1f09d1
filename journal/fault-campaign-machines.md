# Faults on separate machines

## Problem

A local cluster cannot lose power: SIGKILL keeps the page cache, so a missing `fsync` goes unnoticed. Its clock jumps
come from `libfaketime`, which does not move the kernel's boot time, and its full disks are simulated.

## Method

Nine virtual machines of 4 cores (AMD EPYC) ran three independent clusters at once, each from one inventory with
`tests/checker/settings.toml`: 3 catalog members, 4 buffer nodes, 2 tape servers and 3 schedulers. The roles were rotated,
so each machine had a different role in each cluster. A tenth machine, without faults, ran `standalone.py record` with
10 clients per cluster for 200 s. Then came `fta audit --deep`, `summarize` on each machine, and `check`.

Five seeded schedules ran concurrently, so faults overlap each other and the recoveries:

| Schedule | Faults |
|---|---|
| One per cluster | SIGKILL of a node for 0.5 to 4 s; SIGSTOP for 4 to 8 s (the lease is 3 s) |
| One for the machines | `date -s` by 40 s or 1 h in either direction; a data disk filled to its last byte. Each for 4 to 8 s |
| One from outside | Power loss that drops unsynced writes, of one machine or of all nine; a partition for 7 s that cuts off one member of each catalog, mostly one-way; a pause of a machine for 6 s; 200 to 400 ms of delay with 5% loss; a disk at 50 IOPS |

The only intervention was `fta cluster up` after a power loss and `start` after a SIGKILL. A fault of a machine hits all
three clusters and is counted once. A seed repeats the faults but not their alignment: the outside schedule began
about 20 s earlier in the second run.

## Results

| Run | Seeds | Faults | Checker and deep audit |
|---|---|---|---|
| 1 | 10, 11, 12 | 95 | 10: a leaked pin. 11: clean. 12: the catalog did not recover, for two reasons |
| 2, with three fixes | 10, 11, 12 | 95 | All clean |
| 3 | 20, 21, 22 | 103 | All clean, but a standby of 21 stayed in an unfinished rewind. The local campaign had found that too |
| 4, with its fix | 20, 21, 22 | 102 | 20, 21: clean, with all members caught up. 22: the catalog did not recover from an incomplete WAL segment ([defects.md](defects.md)) |
| 5, with its fix (commit 7e80343) | 20, 21, 22 | 101 | All clean. Each catalog had one primary and two streaming standbys |

| Fault | Count | Of these in run 5 |
|---|---|---|
| SIGKILL of a node | 142 | 27 |
| Pause of a node, or of a machine | 180, 12 | 36, 4 |
| Power loss of one machine, or of all | 19, 16 | 3, 4 |
| Full disk | 41 | 7 |
| Clock jump | 37 | 7 |
| Slow disk, slow network | 23, 11 | 7, 3 |
| Partition, one-way or two-way (runs 1, 2 and 5 only) | 12, 3 | 2, 1 |
| In all | 496 | 101 |

Run 5 used machines of 2 cores. It replayed the outside schedule of run 4, with three partitions added; the offset
between the schedules was not reproduced. No member logged the removal of a WAL segment, so run 5 did
not reproduce the state that stopped seed 22 in run 4; only the regression tests exercise that fix.

A sixth run, with seeds 30, 31 and 32, was aborted before any client started, and has no verdict and no faults in the
table. Its setup was wrong: each machine deleted its old clusters and started the new ones without waiting for the other
machines. Two of the three clusters did not answer. In the one that was examined, a new node had registered with the old
catalog, and the buffer nodes then stopped with the alarm that the catalog is older than what a node has seen. Stop the
old clusters on all machines before starting any new one.

[defects.md](defects.md) has the causes and the regression tests.

## What was learned

- No history shows a lost write, wrong bytes or a deleted file that came back; the two clusters that stayed down had no
  final read-back. All defects concerned availability or space, and four of the five were in the recovery of catalog members.
- One defect hid another. The fix for the history file was tried on the cluster that seed 12 had left. It committed for
  10 s and then stopped again, because Patroni had not recognized its postmaster since a step of the clock.
- "Safety never depends on a clock" was true, and was wrongly taken to mean that clocks are harmless.
- The checker passed seed 21 although one standby was stuck, because two members serve and `fta status` counts only
  `ftad` processes. It was seen in the member's log. `standalone.py summarize` now records
  each member's state, and `check` reports `member_not_recovered`.
- Not covered here: empty and old disks, flipped bits and crash points, which only the local campaign injects, and TLS.

## Second series

The layout is the same, on machines of 2 cores with the release build, and 245 s of recording. Each machine draws its own
kills, pauses, clock jumps and full disks, one every 8 to 36 s, so two members of a catalog can fail together. It also
reports any node that has exited by itself. The outside schedule starts together with the clients, and has 13 faults: 6
power losses (two each of one, three and all nine machines), 4 partitions between groups of three machines (two one-way,
one three-way), a pause, a slow network and a slow disk. One power loss falls into a partition, and one into the recovery
from another.

| Product | Seeds | Faults | Operations | Result |
|---|---|---|---|---|
| ec59747 | 230-232 | 81 | 33,465 | 230: `not_linearizable`, a bulk delete against a move. The others are clean |
| 18bfba5, with racing clients | 240-242 | 87 | 42,671 | All three: the same race. 241 also: `unreclaimed_space` and `orphan_on_tape` |
| a8b7d59, with both fixes | 280-282 | 90 | 37,453 | No violation |

- **A bulk delete missed a file that moved between two of its paths.** It reported both as not found, and the file
  survived. This is the first wrong answer in any history. It needs no fault, but a commit that takes tens of
  milliseconds made it likely enough. Fixed in c0fcaee.
- **A delete under a primary whose clock was 1 h ahead** left its tape with an oldest delete in the future. The status
  showed an age of 0 and no alarm, and 1.8 MB were still dead minutes after the 30 s deadline. Fixed in a8b7d59.

In all three runs every catalog ended with one primary and two standbys that had caught up. The clusters of seeds 260 to
262 were started, and removed before any client or fault.

## After the repack reserve

Commit 335a0c7, with the layout and the schedules of the second series. Each round ran once, and every step of its outside
schedule succeeded.

| Seeds | Faults | Of these: power losses, partitions | Operations | Result |
|---|---|---|---|---|
| 330-332 | 88 | 6, 4 | 40,163 | No violation |
| 333-335 | 94 | 6, 4 | 41,498 | No violation |

## With full pools

The layout is that of the second series. Its scripts were rewritten from the description above, so the times of the
outside schedule differ. The third cluster of each round has 12 tapes a library and `record --fill-pools`; 91 to 145 of
its status samples had the alarm for a pool without a scratch tape. Each round ran once.

| Product | Seeds | Faults | Of these: power losses, partitions | Operations | Result |
|---|---|---|---|---|---|
| 99482b0 | 450-452 | 94 | 6, 4 | 41,015 | No violation |
| 9769569 | 630-632 | 91 | 6, 4 | 37,085 | No violation |
| 9769569 | 633-635 | 87 | 6, 4 | 39,376 | No violation |
| 3cab85f | 750-752 | 85 | 6, 4 | 47,225 | No violation |
| 3cab85f | 753-755 | 88 | 6, 4 | 49,584 | No violation |
| 518ebe9 | 1301-1303 | 89 | 6, 4 | 45,107 | No violation |
| 728e2d0 | 1501-1503 | 88 | 6, 4 | 41,627 | No violation |

A rehearsal of the scripts on one machine (7da40aa, seeds 440-442, 45 s, 2 faults, 18,983 operations) **stalled** in the
cluster with full pools. Its status resembled that of [seed 416](fault-campaign.md#full-pools), and it was not examined
further. A later one (2648624, the same seeds, 2 faults, 32,344 operations) had no violation. These rounds damage no tape, which all other stalls needed.

## With manifests of table lengths

Commit c3d87c5 and PostgreSQL 15.18, with the same layout and schedules, and `catalog_parameters = ["checkpoint_timeout=30s"]`.
The clients started about 70 s after the clusters, because a standby writes its first manifest later than the primary. The
round ran once, and every step of its outside schedule succeeded.

| Seeds | Faults | Of these: power losses, partitions, full disks | Operations | Result |
|---|---|---|---|---|
| 1701-1703 | 92 | 6, 4, 10 | 39,882 | No violation |

No member's log contains `pgsql_tmp_table_lengths` or `cannot record the lengths`. Each machine recorded the size of its
member's manifest before every start after a power loss, and at the end:

| Manifest | After a power loss | At the end |
|---|---|---|
| With content | 4 | 8 |
| **Empty** | **17** | 0 |
| Absent | 5 | 1 |

So the manifest usually did not survive a power loss, the fault after which a truncated file is most likely, and only four
such starts could have given a false positive. The documentation allows an empty manifest after a crash just after a
checkpoint. These machines drop about a minute of unsynced writes, which is longer than this checkpoint interval.

A rehearsal on one machine (seeds 440-442, 45 s, 2 faults, 13,445 operations) had no violation.

## One cluster on machines of one core

Commit bbe69d4, which syncs the manifest, with `checkpoint_timeout=30s`. The setup is scaled down: the nine machines and the
client have 1 core instead of 2, and run one cluster instead of three, without full pools. Three machines have one catalog
member each and nothing else. The schedules are unchanged, and the clients started 56 s after the cluster. The round ran once, and
every step of its outside schedule succeeded.

| Seed | Faults | Of these: power losses, partitions, full disks | Operations | Result |
|---|---|---|---|---|
| 1826 | 94 | 6, 4, 13 | 1,482 | **Failed**: 2 `unavailable`, 12 `unresolved_operation`, 1 `member_not_recovered` |

No answer was wrong, but the clients stopped at the first violation, so there was no final read-back and no deep audit.

| Seconds after the clients' start | Event |
|---|---|
| 49 | The last status. Then all nine machines lose power |
| 49 to 169 | No primary. The members get 9 kills, a pause, 3 full disks, 3 clock jumps, 2 more power losses and 2 partitions |
| 169 | `unavailable` |
| 198 | A member is promoted |
| 205 | All nine machines lose power |
| 223 | The last fault ends |
| 233 | The member with the most WAL nominates itself |
| 248, 263 | Its supervisor restarts it: `Patroni does not take the leader key` |
| 293 | It is promoted. Its third Patroni needed 26 s from its start to its first action; another member's needed 4 s |
| 331 | The member that needs a rewind stops PostgreSQL. It and the primary have been summarized as `catching up` |

**The 120 s without a primary** passed under faults. Removing two clusters was wrongly expected only to lower the load. It
also sent every kill and pause on those three machines to one catalog: 14, against 3 to 8 per catalog in seeds 1701 to 1703,
whose longest gaps between two statuses were 25 to 46 s. After a power loss of all members, all three must answer, and the
faults kept interrupting that. Unlike `campaign.py`, these schedules do not stop after 30 s without a status.

**The 70 s after the last fault** are not explained by faults, and their cause is not established. The likeliest one is that
reconnecting nodes starved Patroni of the one core, so that the stall timeout ended it before it could act:

- Without a primary, the machine used about 60 process ids a second, and PostgreSQL refused up to 37 connections a second while it started.
- After the promotion it had 10 runnable processes, Patroni kept logging `Loop time exceeded`, and another member's connection to it timed out.
- Against it: another member's machine used as many process ids, and its Patroni was not delayed. The machines' speeds were not measured.

No member's log contains `pgsql_tmp_table_lengths` or `cannot record the lengths`.

| Manifest | After a power loss | At the end |
|---|---|---|
| With content | 5 | 2 |
| Empty | 0 | 0 |
| Absent | 3 | 1 |

All the absent ones are of one standby. Sizes were not sampled before a power loss, so the run does not show whether it
never wrote a manifest or lost its first one.

A rehearsal on one machine (seed 440, 45 s, 2 faults, 6,559 operations) had no violation.

## The same round with fewer searches for the primary

Commit 1a0cd4f, which [fixes](scale-out.md#nine-processes-and-slow-members) the starvation of Patroni. The seed, the scripts, the
outside schedule and the size of the machines are those of the failed round, and each machine logged the same faults. The clients
started 48 s after the cluster. The round ran once, and every step of its outside schedule succeeded.

| Seed | Faults | Of these: power losses, partitions, full disks | Operations | Result |
|---|---|---|---|---|
| 1826 | 94 | 6, 4, 13 | 1,875 | No violation, with the final read-back and a complete deep audit |

| | bbe69d4 | 1a0cd4f |
|---|---|---|
| Longest gap between two statuses (limit 120 s) | Over 120 s | **111 s**; the next are 47 and 39 s |
| From the end of the last fault to the promotion | 70 s | 27 s |
| Restarts for `Patroni does not take the leader key` | 2 after the last fault | 0 |
| From the nomination to the promotion | 60 s | 1 s |

**The margin is 9 s**, and a seed does not fix the interleaving, so another round could exceed the limit. The catalog gave no
status for about 200 of the 245 s, which is why there are so few operations.

The remaining delay has another cause, which is [documented](../docs/catalog-cluster.md#stalls). One member lost power just after
a rewind, and its PostgreSQL did not reach consistency for the next 205 s. Such a member reports its position only after the
stall timeout, and until then the others logged `waiting for all 3 members`. Three of the five promotions under faults came within
2 s of its `the member has stalled: its WAL position is not final`. Of the last 27 s, the members spent about 8 s in forming etcd
again, and 18 s waiting for that report. The member caught up 11 s after the promotion.

No member's log contains `pgsql_tmp_table_lengths` or `cannot record the lengths`.

| Manifest | After a power loss | At the end |
|---|---|---|
| With content | 2 | 1 |
| Empty | 0 | 0 |
| Absent | 6 | 2 |

The absent ones are of the rewound member, and of a standby whose redo always started at its first checkpoint. The documentation
gives neither a manifest until its next checkpoint. So only two starts after a power loss could have given a false positive.
