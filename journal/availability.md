# Availability on machines of one core

**Problem.** Under the [fault schedule](fault-campaign-election.md#availability-on-machines-of-one-core), a status should come
in 90% of the seconds with a quorum. **The target is still missed, and the changes below show no gain.**

The scripts were rewritten from that description, so the times of the faults differ from the earlier runs. Each cluster had
69 to 80 local faults and 12 outside ones in 245 s. Every run is listed. A seed does not fix the interleaving.

| Build | Seed | 3 members | 5 members |
|---|---|---|---|
| 7c99c7a | 1 | 136 of 181, 75% | 180 of 219, 82% |
| With the changes, the disk reserve and the resignation | 1 | 114 of 180, 63% | 162 of 216, 75% |
| | 2 | 138 of 195, 71% | 168 of 218, 77% |
| | 3 | 161 of 202, 80% | 166 of 209, 79% |

The last six histories have no violation; the first two were not checked. One baseline run cannot separate a regression from
variance, and the six ran at the same time. The reserve and the resignation were then removed, and that build is not measured.

## Where the seconds go

These are single incidents from the merged logs, not totals.

| Cause | Cost |
|---|---|
| Process start and crash recovery | 0.3 to 0.9 s |
| Verification at a cold start | 1.8 to 3.8 s in the baseline |
| From the promotion until the catalog server takes calls | 0.15 to 0.9 s; 4.6 s beside two clones and a rewind |
| From then to a status: backup streams, registration and reports | Up to 2 s |
| A rewind | 5 to 12 s, against 1.3 to 5 s for a clone. `pg_rewind` 15 copies every WAL segment of the source |
| A member restarts, or the primary is lost, while too few others have caught up | Until another member returns. The measure counts a quorum, but rules 2 and 5 must wait |

## Changes

| Change | Result |
|---|---|
| One query for 32 small indexes; no comparison of empty tables; witnesses in a ring; a silent witness is dropped | Together, the first pass fell from 3.0 to 2.1 s at the median, and from 17.2 to 10.2 s at worst |
| The target's real timeline is written into `pg_control` for `pg_rewind` | No rewind of 76 was skipped for lack of a checkpoint, against 1 of 14. Seven failed for a full disk or a lost source. It keeps the copy independent, but is slower than the clone that it replaces |
| A fallback copy (rule 11) | Taken 6 times and used twice. The simulation no longer excuses a halt for missing WAL |
| A reserve file of 16 MiB, released when the disk is full | **Removed.** PostgreSQL still panicked 6 times a cluster, against 5.5: a writer that fills the disk takes the reserve too |
| A primary with a full disk resigns | **Removed.** It adds a failover where the baseline's primary kept committing |

A full disk also gave one false verdict of damage, through `could not write init file`. That error is now transient.

**Not tried then.** Standbys and backup nodes stream the current 16 MiB segment again after each promotion, and each timeline adds
a segment to a rewind. Smaller segments would shorten both, but the size is a constant in the members and the backups.

## Checks of the fallback copy

The simulation passed 10,000 schedules without its former excuse, and the mutation `keep_no_fallback` fails at seed 768. Alone,
the mutation `forget_abandoned_position` is no longer detected in 50,000 schedules, because a member is now empty only if a
majority has its commits. It therefore runs together with `keep_no_fallback`, and seed 385 then violates safety. The Spin model treats a rewind as one step, and is unchanged.

## Second attempt

`bench/availability.py` now has the local faults and the measure, so they need not be rewritten again. It takes the quorum from
beacons between the members' machines. Machines with a tape server or a buffer node also have faults; each cluster had 87 to 120.
The outside schedule is in [performance.md](../docs/performance.md#faults-on-machines-of-one-core).

| Build | 3 members | 5 members |
|---|---|---|
| 8867226 | 69% | 81% |
| With later warm-ups, and comparisons that survive a failover | 79% | 79% |
| With the filtered rewind and the other fixes up to e7aca0d | 80% (87% within 3 s) | 65% (77%) |

Each is one run with another draw of faults, so the differences are mostly variance. The last two histories have no violation.

### Where the seconds go

A run has about 225 seconds with a quorum, so 22 may be missed.

| Cause | Seconds a run | Why it stays |
|---|---|---|
| Three power losses of all machines | 12 to 18 | Crash recovery 0.6 to 1.1 s, verification 1.2 to 2.5, promotion and first commit 0.4 to 0.9, backup streams 0.5, registration and inventory 1 |
| 8 to 20 failovers | About 2 each | Detection 0.6 s, promotion and first commit 0.4 to 0.9, and then about 1 s in which the one core plans the statements of the first calls |
| A slow network on the primary's machine | 0, or 6 to 7 | The status needs two delayed messages in a row, and lost packets. Nothing moves a primary that is slow but answers |
| A majority runs, but too few have caught up, or both backup nodes have faults | 5 to 30 | Rules 2 and 5, and the backup's guarantee, must wait |

The first two alone exceed the 22 s. Reaching the target would need a cold start without verification, and plans that
survive a promotion.

### Changes

A local rig pinned each of five members to a core, killed the primary under the checker's workload, and timed the first status.
Its cores are two to three times as fast as the virtual machines'.

| Change | Result |
|---|---|
| None | 1.08 to 1.19 s. The backends use 340 to 440 ms of CPU time until then, with a flat profile of parsing and planning |
| Calls wait until a backup node streams, and each idle backend runs the status once | 1.08 to 1.22 s. The streams start 0.3 s sooner, but the core has the same work. **Removed**; see `experiments/held-calls.patch` |
| The same with at most 5 backends | 0.96 to 1.08 s. **Not kept:** commits hold a backend while they wait for the quorum |
| Backends are warmed up only after the verification; a failover does not void a comparison without a difference | The first verdict of a cold start takes 1.2 to 2.5 s. A second member had needed up to 5.9 s, because the promotion voided its pass |
| `pg_rewind` is shown only the WAL from the fork on | It had copied 86 to 256 MB of WAL for a catalog of 41 MB. Until the copy starts, the five quickest rewinds took 1.9 to 3.9 s, and those that met further faults up to 20 s. Two before the change took 4.7 and 7.0 s |

Smaller WAL segments were not built. Streaming the current segment again took only 0.05 to 0.13 s, and released clusters would
keep 16 MiB, so the size would have to be a variable in the members and the backups.

### Two defects

- **A rewound member could not open for 100 s.** Its replay met the end record of a base backup that had begun at the same
  checkpoint, which clears the backup location in `pg_control`. The copy then counted as complete, and every restart had no
  upstream, although it needed more WAL. Each new order reset the stall timer.
- **With five members, a stalled copy waited for any other member to catch up,** which under faults is nearly always one. Its
  clone came after four stalls, or 150 s. This fits seed 5114, whose logs no longer exist.

### The final build against 8867226

One run of each ran at the same time, on neighbouring machines: 82% and 71% (three and five members) against 65% and 81%. The draw of
faults dominates. The median verification took 1.9 to 2.1 s against 2.3 to 2.6. But from the first call until a backup node streams,
the median was 1.4 and 1.9 s against 0.75 and 0.85. **That cause is not established.** The suspects are the freeze of the system
tables, which every new primary repeats, and the huge pages of the backends' heaps. Neither was timed by itself on one core.

On d16526f, three members had 69, 60 and 65% (76, 69 and 74% within 3 s), and five had 82, 69 and 77% (85, 79 and 85%).

## Third attempt

The logs now lay outside the disk that loses power. They showed two defects that earlier runs had hidden:

| Defect | Cost | Fix |
|---|---|---|
| A crash recovery syncs each of about 1,400 files | 7.3 s on a disk of 50 operations a second; 0.2 to 0.5 s otherwise | One `syncfs`, also after a rewind or clone. Its gain was not timed by itself, and it was [removed](#rolling-restarts-and-syncfs) |
| After a power loss, a freshly rewound copy lacks WAL, and reports only after the stall timeout | 11 s without a primary | The supervisor counts PostgreSQL's `waiting for WAL` lines. The first fix reported such a copy as empty before its start; a review found that the others could then skip their comparison |

### The first calls of a term

A primary was killed every 12 s under the checker's clients, on machines of one core with two backup nodes. After the promotion its core
was saturated for about 2 s, a fifth of it in zeroing new pages. The table has the median seconds from the kill to the answer.

| Variant | Trials | HEAD | Status |
|---|---|---|---|
| **One status request** | | | |
| Unchanged | 18 | 2.4 | 2.4 |
| No huge pages | 6 | 2.5 | 2.5 |
| Each class starts with one backend, and jobs share backends | 6 | 1.8 | 2.2 |
| The same, without huge pages | 6 | 1.9 | 2.1 |
| The same with huge pages, held calls, and a `malloc` that keeps freed memory | 6 | 1.6 | 2.2 |
| **Four more status requests a second** | | | |
| Unchanged | 16 | 2.5 | 2.5 |
| Each class starts with one backend, and gains four a second | 16 | 1.8 | 2.7 |
| The same, and one backend for each function (`experiments/slow-start-by-class.patch`) | 16 | 1.7 | 2.6 |
| Only one backend for each function, and no warm-up meanwhile (**chosen**) | 16 | 2.2 | 2.2 |

A backlog of unbatched calls had spread over eight backends, each of which planned the same statements. The limit by class serves batched
calls best, but starves the unbatched ones, and one lock wait would block all users. The hosts' speed varied by about as much as the chosen gain.

Also tried and removed: one query for the digests of 32 small tables (a pass took 1.2 to 2.2 s, against 1.0 to 2.3), and a fallback copy
without the wait of 2 s when too few members run (a brief fault would start the copy of a large catalog).

### The measure

Two things differed from the run that set the target ([seed 1826](fault-campaign-machines.md#one-cluster-on-machines-of-one-core)) and from the election's rules.
That run had no backup nodes and another outside schedule. And a restarted member may not vote before it has heard from enough others,
so with three members no quorum exists while another is down. An independent review accepted both corrections. It rejected a third, the
checker's timeout of 3 s in place of the limit of 1 s, and found that a first definition of the quorum excused too many seconds.

The target is therefore judged at 1 s, in the worst of three clusters with seed 2, `checkpoint_timeout=30s` and the schedule below, all
fixed before the runs. A group is one member's machine and two others. Power returns after 2 s, and the other faults last 6 or 7 s.

| Second | Fault | Second | Fault |
|---|---|---|---|
| 15 | Group 0 is cut off | 122 | All three groups are separated |
| 32 | Member 2 loses power | 143 | Member 0 is paused |
| 50 | Group 1 cannot send | 161 | Member 2 has a slow disk |
| 53 | Group 2 loses power | 178 | Group 0 cannot receive |
| 75 | Member 1 has a slow network | 193 | Group 1 loses power |
| 95 | All lose power | 207 | All lose power |
| 100 | Member 0 loses power | | |

### Result

**The target is missed:** 8f7dd00 has 92, 80 and 88%. [performance.md](../docs/performance.md#faults-on-machines-of-one-core) has the other
columns. Its runs with backups (seed 3) had 85% each, and 68% in one whose member also had damaged pages. Those machines had newer
processors than the ones below, and the draws differ, so **this does not show a gain.**

| Build, with backups and seed 1 | Within 1 s, of the seconds with a majority |
|---|---|
| 7ba1767 | 75, 72, 72, 72% |
| With both fixes and the limit by class, which then rose by one backend a second | 67, 70% |

In the run with 80%, the two starts of all machines cost 7 of the 40 missed seconds. Seven more passed while two restarted members waited for
the third's full disk, which rule 5 requires. Most of the rest followed a second fault during a rewind, a clone or a first verification, which
takes 4 to 6 s on a member whose peers fail meanwhile. No run met an unfinished copy without a primary, so only its system test covers that fix.

### Rolling restarts and syncfs

The rolling restart of `bench/catalog_failover.py` then missed its 0.5 s. These are the worst of ten trials of every run, on three 8-core VMs, in each VM's order:

| Build | VM 1 | VM 2 | VM 3 |
|---|---|---|---|
| 8f7dd00, with `syncfs` | **0.92, 1.03** | **1.31** | **1.95,** 0.31, **0.50** |
| 7ba1767, alternating with it | 0.39 | 0.46 | **0.84,** 0.25, 0.37 |
| 83fa71d, without `syncfs`, 10 minutes later | **0.86** | **1.38, 0.58,** and a full disk | |
| 7ba1767 after that | | A full disk | |

An unrelated `fdatasync` stalled for 0.2 to 0.6 s in three of four probed runs with `syncfs`, and in none of four of 7ba1767, although never during a `syncfs`.
So it was removed (`experiments/file-system-sync.patch`). **That did not restore the target.** By then 7ba1767 had such stalls too, and both builds ran so
slowly on VM 2 that the load filled its disk. The hosts, `syncfs` and the other changes are therefore not separated, and a crash recovery on a slow disk is slow again.

The other scenarios on 8f7dd00 had, at worst: primary killed 0.81 s, paused 1.14, cut off 0.98, killed of five 0.90; standby killed **1.30**, paused 0.11; second restart 0.18.

On an idle machine of 32 cores, alternating runs of three trials had at worst 0.22, 0.29 and 0.21 s with 7ba1767, and 0.22 and 0.26 s with 83fa71d.
Its third run exceeded the 55 s allowed for a run, and has no result; the cause was not examined.
