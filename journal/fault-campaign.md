# Fault campaign with the history checker

**Problem.** Tests written beside the code share its assumptions. `tests/checker/` was written from the promises and the
documentation alone; `docs/promise-checks.md` describes it.

## Design choices

- **One history per group of paths, not per path.** A move or a directory delete spans paths, so the model is a small
  tree. Clients retry under one key until the outcome is known, which keeps few operations open. No search hit its limit.
- **One inventory host per node, each in a network namespace.** On loopback, packets do not show which node sent them.
- **One destructive fault at a time, and the next only after the repair.** That keeps one copy of everything, and turns
  "repaired without an operator" into a check. Transient faults continue meanwhile.
- **Files that are written once.** A busy path is overwritten before anybody notices that its file was lost.

## Runs

`tests/checker/campaign.py`, 120 s of faults a seed, at most 4 clusters at once, on one 32-core machine whose load
average was near 100 from other work. The clusters were on tmpfs, and no run had power loss.

| Product | Seeds | Faults | Operations | Failed seeds |
|---|---|---|---|---|
| b218050, two threads of transient faults | 1-12 | 426 | 91,270 | none |
| Before the fixes, three threads | 1-20 | 879 | 132,487 | 14, 15, 18 (product); 6, 10 (checker) |
| deddb38 | 6, 10, 21 | 127 | 23,191 | 10 (checker, another cause) |
| 7386f53 | 10 | 49 | 9,523 | none |
| 576f53b | 14, 18 | 105 | 12,960 | none |
| 86069fe | 15, 22-24 | 165 | 21,674 | none |
| Total: 42 runs of 24 seeds | | 1,751 | 291,105 | |

The first row was meant to have 20 seeds, and was stopped to add the third thread and to fake PostgreSQL's clock. No
history had a wrong byte, a lost file, an undocumented refusal or a result that is not linearizable. A seed does not fix
the interleaving, so a passing rerun is weak evidence for a fix; each needs its own regression test.

## Product defects

| Seed | Violation | Cause | Fix |
|---|---|---|---|
| 14 | `not_repaired`: a catalog member was still catching up after 150 s | Killed in backup recovery and restarted while there was no primary, it had no `primary_conninfo`. It never became consistent, so nothing gave it one | 0f6dee2 |
| 15 | `orphan_on_tape`: 28 MB of deleted and repacked files on four tapes, with no dead bytes and a clean audit | An old library disk brought back an earlier generation. The loss was recorded, but no erase followed | 7b41eef |
| 18 | `unavailable`: the catalog never returned, with no disk lost | A diverged standby had fetched a newer timeline's history and could not start. The other two restarted, and waited for its position | 86f99bd |

In seed 18 the three supervisors also restarted each other for about 40 s while they founded etcd. No check covers that
time, and the rerun does not show whether it is fixed.

## Errors in the checker

| Seed | Symptom | Cause and change |
|---|---|---|
| 1-3 | The injector's threads stopped | A crash point disarms itself, and the injector removed its file again |
| 3 | Clock jumps changed nothing in the catalog | Patroni starts PostgreSQL with a clean environment. It now starts through a wrapper, and `now_s` of the status shows the jumps |
| 6 | `unexpected_exit` | libfaketime in the launcher removed its shared memory under a starting `ftad`. Only `ftad` now loads it |
| 10 | `unexpected_exit` | A node with an empty disk got `disk.full` while it wrote its label, and exited with that message. No promise says otherwise. A node that does not listen yet may now exit on a disk fault; any other still may not |
| 10 | `orphan_on_tape` | `drive.corrupt_write` hit the label of an empty tape. A file of at most 67 bytes holds no data and is no longer an orphan |

The last three changes were read by someone other than their author, and accepted: a node that has started must still
survive disk faults, and any tape with more than a label is still checked.

## After the speed work

Seeds 101 to 120 were new. Both passes ran on tmpfs, with 7 or 10 clusters at a time.

| Commit | Faults | Operations | Result |
|---|---|---|---|
| 9386597 | 1,055 | 156,555 | Seeds 103 and 105 failed: the catalog did not come back. See [defects.md](defects.md) |
| 0d2f4ed, with both fixes | 1,038 | 159,084 | No violation |

Every campaign on new seeds so far has found another way for a catalog member not to start, and none has found a wrong
answer. The election waits for all three members after a double restart, so one such member stops the catalog. That is
where the next campaign should concentrate.

## Probes, racing clients and the lab's load

**Problem.** One seed caught 2 of 13 broken rules ([mutations.md](mutations.md)). A catalog that stayed down got its
verdict only after about 12 minutes of timeouts. No final check looked at the standbys, and no run had the lab's load.

| Change | Why | Evidence that it can fail |
|---|---|---|
| Probes, each run once before the random faults | A rule needs its fault and its request at the same moment. Among other faults the request usually fails for another reason | With the faults removed from the probes, one seed reported `unreplicated_answer`, `acknowledged_without_replicas`, `read_after_delete` and `evicted_in_use` |
| An older catalog after the final checks | R7 was outside the faults | With the current catalog left in place and replicas removed: `not_halted`, `destroyed_by_older_catalog` |
| No new fault after 30 s of outage, and a verdict at 120 s | A later kill can release a stuck member, and hide it | Two members paused for good: the whole seed took 208 s |
| The members' states in the final summary | Two members suffice to serve | The same run: `member_not_recovered` |
| Four racing clients | Independent clients overlap for too short a time on one machine | They found the bulk delete race in 4 of 4 runs; no earlier local seed had |
| A delete under a fast clock, in an idle cluster | During a run, another delete gives the tape an earlier time | It reproduced that defect in its first run |
| `loaded_run.py` | 400 drives, 110,000 files and long queues | It uses the same checks |

The evidence in the first two rows comes from breaking the checker's side. Against the real
[mutations](mutations.md#with-the-checkers-rule-probes), one seed now catches 9 of 13. The pin probe, the 10 s pause
before a load and the older catalog did not catch theirs.

Wrong guesses:

- `catalog_parameters = ["synchronous_commit=local"]` was meant as a mutation of R1 that needs no source change. The
  seed passed, and rightly: with that setting and both standbys paused, `fta ls` still waits.
- The first check of the older catalog compared no replicas, because the final read-back evicts them all.
- The first reproducer of the bulk delete race failed 0 of 300 times. The move's destination must sort before its
  source; then 261 of 1,000 failed.

All runs had their clusters on tmpfs, on a 32-core machine whose load average was mostly 60 to 170.

| Product | Seeds | Run | Faults | Operations | Result |
|---|---|---|---|---|---|
| b34f50a | 201-212 | The earlier checker | 694 | 108,979 | No violation |
| b34f50a | 213-215 | With probes, 40 s | 88 | 16,020 | No violation |
| b34f50a | 216-219 | Faults of the catalog, machines and cluster | 125 | 14,611 | No violation |
| b34f50a | 221 | Under load 5.25 with `--faults` | 58 | 38,545 | No violation |
| 18bfba5 | 222-229 | Default | 457 | 65,647 | No violation |
| 18bfba5 | 233 | Racing clients, no faults | 0 | 13,488 | **`not_linearizable`**: the bulk delete race |
| 18bfba5 | 234 | The same, racing without bulk deletes | 0 | 14,255 | No violation |
| 53b1f85 | 243-250 | Default, racing without bulk deletes | 410 | 81,965 | No violation |
| 53b1f85 | 252 | Only the probes | 10 | 2,018 | **`unreclaimed_space`**: the delete under a fast clock |
| 5ba00a2, with the race fixed | 235, 236 | Racing clients, no faults | 0 | 19,429 | No violation |
| 5ba00a2 | 253, 254, 256, 257, 259, 260 | Default; no seed with clock jumps, which would repeat 252 | 285 | 55,118 | No violation |
| 5ba00a2 | 251 | Under load 5.25 with `--faults` | 47 | 29,109 | No violation |
| df9616a | 262, 263, 265, 266, 268, 269, 271, 272 | Faults of the catalog, machines and cluster; no clock jumps | 281 | 42,668 | No violation |
| a8b7d59, with the clock fix | 255, 258, 261, 264, 273-276 | Default; six seeds have clock jumps | 421 | 85,810 | No violation |
| c7c2050 | 283-286 | 90 s | 194 | 44,413 | No violation |

Both defects appeared first [on separate machines](fault-campaign-machines.md#second-series). In no run did a catalog
member fail to recover. The two runs under load missed the wait gates by up to a factor of three, with the checker's
faults added and on the overloaded machine; the replayer found no violation and no unfinished work.

## After the repack reserve

Commit 335a0c7, test build, new seeds, each run once. The clusters were on tmpfs, five at a time beside the run under
load, on a 32-core machine whose sampled load average was 22 to 141. No run was stopped or left unfinished.

| Seeds | Run | Faults | Operations | Result |
|---|---|---|---|---|
| 301-320 | Default | 1,236 | 248,026 | No violation |
| 321 | Under load 5.25 with `--faults` | 49 | 41,335 | No violation |
| 322-326 | Faults of the catalog, machines and cluster | 180 | 28,432 | No violation |

In seed 321 the replayer found no violation and no unfinished work. With the checker's faults added it missed four gates:
30 refused puts (limit 0), and p99 waits of 59 s for archiving (50), 83 s for interactive recalls (65) and 325 s for
campaigns (170). The refusals were not traced to individual faults. No run aims to fill a pool, so these results do not
test the reserve itself.

### Two changed tests

Both were read by someone other than their author.

- **`check_recovery` keeps polling when a member lacks the probe table: as strict.** A missing table is an earlier replay
  position, like the missing rows that it already waited for. Every member must still have every acknowledged row within
  the same 120 s, and a primary without the table still fails at once in `check_rows`.
- **The soak's index criterion (14e1def): as strict for steady growth, but not in every case.** For a growing index the
  baseline is still the third quarter, and the new criterion fails the old code on four indexes ([soak.md](soak.md)).
  It is stricter for one index: synthetic peaks of 1,000, 1,070, 1,140 and 1,210 kB fail only the new criterion. It is
  weaker after an early peak: 2,000, 500, 1,000 and 2,000 kB fail only the old one. A table with three or more indexes
  also gets a larger total allowance than 64 KiB. The four indexes in that entry's passing run meet the limit against the
  third quarter too, so their result does not depend on the wider baseline.

447637c then changed how long a PUT waits for the node list. Seeds 341 to 344 ran on it, started by that change's author:
233 faults, 40,563 operations and no violation. The runs under load and on separate machines were not repeated.

## Full pools

**Problem.** No run filled a pool, so the reserve for repack had never met a fault. Every fourth seed now has 12 tapes a
library, and a client that overfills the pools with live files and then deletes random ones. Dead bytes alone would not
do: the busy paths are overwritten within seconds, so their tapes empty without a repack.

Three of the first four seeds with faults stalled permanently. Each stall was examined in the running cluster, with
`fta tape ls`, `queue ls` and `explain`. None lost data or gave a wrong answer.

| Seed | State | Fix |
|---|---|---|
| 408 | An old library disk lost five tapes, the spare among them. A lost tape was reused only after its copies were rewritten elsewhere, so a pool that was 56% live had no free space. Its repair then held the buffer's repack space, which stopped the other pool too | e78bbab |
| 416 | No tape was damaged. The last three jobs of the only repack were queued as ingest, which may not use the reserve. Their files were written as that repack began | e78bbab |
| 420, after that fix | The rewrites of lost copies, which free no tape, shared the spare tape with a repack, so that the repack could not finish | 4429618 |
| 604, on 9769569 | Corrupt writes damaged five copies on a tape that was not lost. Their rewrites, identified by count and time, took the space of a running repack | 3cab85f |
| 456, 452 | An old disk cut short the tape that had the pool's last free space, and its intact prefix fits nowhere | b03b172, [below](#without-an-operator). Until then a documented limit |

For a time the checker added a tape in that last state, after 20 s. That relaxed the check, and a review rejected it.
One tape drained the stalled cluster of seed
456 in about 15 s. With faults of only the libraries and tape servers, 7 of 13 seeds needed a tape.

The first filler uploaded and deleted in one thread. An upload with an unknown outcome is retried until it gets space, so
it could have blocked the deletes that free that space. This was found by reading, and changed after the first two rows below.

| Product | Seeds | Run | Faults | Operations | Result |
|---|---|---|---|---|---|
| 7da40aa | 404 | Full pools, no faults, 60 s | 0 | 14,185 | No violation |
| 7da40aa | 408, 412, 416, 420 | Full pools | 193 | 43,195 | **408, 416 and 420 stalled.** 424 and 428 were stopped for the fix, 424 with no free space in a pool |
| 7da40aa | 401 | The new closing probes, 30 s | 29 | 6,750 | No violation |
| e78bbab | 408, 416, 420, 424, 428, 432 | Full pools | 342 | 64,088 | **420 stalled** |
| 99482b0 | 436, 444, 448 | Full pools | 162 | 28,780 | No violation. 452 was stopped in the state of the documented limit |
| 99482b0 | 441 | Under load 1 with `--faults`, 150 s | 14 | 25,079 | No violation |
| 18cde32 | 456, 460, 464, 468 | Full pools, `--faults 'library\|tape'` | 208 | 82,469 | **456 stalled**: the documented limit |
| 4429618 | 420, 452, 456, 472-496 (every fourth) | The same, with `fta tape add` | 528 | 168,540 | No violation; 5 tapes added in 4 seeds. A first start of three of them was stopped within a minute, to adapt the checker |
| 9eeb185 | 402, 403, 405 | Default, 60 s | 110 | 15,505 | No violation |
| 9aaf3e7 | 500, 504, 508 | Full pools, `--faults 'library\|tape'` | 158 | 58,861 | No violation; one tape added in each |

## Refused uploads under load

Seed 321 had 30 refused puts with no known cause. Neither the replayer nor a node logs them, so `loaded_run.py` now samples
each gateway's counter, and records when each fault ends. A `buffer-full` answer is a violation unless a buffer node's file
system was full in the preceding 3 s, or fewer than two working nodes had space. The directory of seed 321 is gone, so its
own refusals cannot be traced; it had the same faults.

| Seed | Replayer's refused first attempts | `buffer-full` answers, with retries and the checker's own | Cause |
|---|---|---|---|
| 441 (load 1) | 4 | 56 | An injected full file system |
| 621 | 714 | 193 | The same |
| | | 3,186 | The buffer was full for 7 s near the end of the trace. The faults and the overloaded machine had left 436 MB unarchived, in two replicas, on 1,052 MB |
| 741 | 55 | 194 | An injected full file system; 194 of them in the probe that fills three of the four buffer disks at once |

The documents allow all of these. The checker's own 504 and `too-few-nodes` answers all fell within 3 s of a fault.

## With the allowance to add a tape

Test build, clusters on tmpfs, 6 to 9 at a time beside the run under load, on 28 cores of a machine whose load average was
about 70 to 200. Each seed ran once on each commit, and the checker was the same for both.

| Product | Seeds | Run | Faults | Operations | Result |
|---|---|---|---|---|---|
| 9769569 | 601-620, 622-625 | Default; 6 with full pools | 1,178 | 156,467 | **604 stalled** (above). A tape was added in 608, 616, 620 and 624 |
| 9769569 | 621 | Under load 5.25 with `--faults` | 47 | 24,072 | No violation |
| 3cab85f | 604, 701-722, 724, 728, 732 | Default; 9 with full pools | 1,706 | 335,556 | No violation. One tape was added in 728, and two in 708 |
| 3cab85f | 741 | Under load 5.25 with `--faults` | 61 | 57,064 | No violation |

Seed 604 also reported one `copy_not_on_tape`. The checker's parser stops at the first corrupt segment, which the stalled
pool had never reclaimed; the deep audit was clean. A seed does not fix the interleaving, so the second run of 604 is weak
evidence for its fix. Three successive versions stalled on full pools, so the next campaign should concentrate there.

The replayer found no violation and no unfinished work in either run. With the checker's faults added both missed the gates:
p99 waits of 93 and 73 s for archiving (limit 50), 154 and 134 s for interactive recalls (65), and 367 and 360 s for
campaigns (170); 621 also 22 s for puts (21). Seed 321 had 59, 83 and 325 s. The faults and the machine's load differ between
these runs, so they do not compare the commits.

Commit 67d1877 changes only the upload block size of the client. Seeds 801 to 808 on one machine had 522 faults and no violation.

## Without an operator

**Problem.** The design requires recovery without an operator, so the checker's `fta tape add` hid a defect, and its
condition could hide other stalls. It is removed. The product now truncates a lost tape and appends to it again. The checker
never parsed a label's generation, so no check had to change.

The existing faults reach a truncation about once a seed, and the tape is relabelled seconds later. Two faults are new:

| Fault | Why |
|---|---|
| The most recently written tape is shortened up to three times, each after the cluster has appended to it. Then the library, the tape file, or the tape file with a blank memory returns from before | The old copy has the same label, and other files at the recorded positions |
| Flipped bits in the labels of several tapes | Seed 1024 reached that state by chance. This fault reproduced its stall in 2 of 2 seeds with full pools |

A client cannot see `truncated_lengths`. The checker counts a truncation when it samples a cartridge memory whose
generation is above the label's, so the counts are lower bounds. "Old" counts the old copies that returned after an append.

| Product | Seeds | Run | Faults | Operations | Truncations, repeated, old | Result |
|---|---|---|---|---|---|---|
| b03b172 | 452, 456, 500, 504, 508 | Full pools, the earlier faults of libraries and tape servers | 278 | 109,813 | Not counted | **452 stalled** |
| b03b172 | 901 | Only the truncation faults | 26 | 25,095 | 18, 7, 4 | No violation |
| b03b172 | 902, 903, 904-924 (every fourth) | Libraries and tape servers | 475 | 197,491 | 35, 18, 9 | No violation |
| 3d4c464 | 905-907, 928-952 (every fourth) | The same | 644 | 273,854 | 57, 21, 17 | No violation |
| 52844df | 452, 956-968, 988-996 (every fourth) | Started on this commit by mistake, and stopped within a minute | | | | No verdict |
| 6bda9f4 | 452, 956-1008 (every fourth) | Full pools, libraries and tape servers | 810 | 320,981 | 30, 11, 6 | No violation |
| 6bda9f4 | 909-911, 913 | Default | 279 | 58,864 | 13, 1, 1 | No violation |
| 6bda9f4 | 1012-1024 (every fourth) | Full pools, 200 s: empty libraries, missing tapes, corrupt writes, kills | 541 | 159,612 | 0 | **1024 stalled** |
| 0719083 | 1025, 1028, 1032 | 90 s: corrupt labels, kills | 148 | 39,725 | 0 | **1028 and 1032 stalled** |
| 0719083 | 1101-1121 | Default, without corrupt labels | 1,235 | 226,980 | 46, 15, 9 | **1104 stalled** |
| 0719083 | 901 | Under load 5.25 with `--faults` | 64 | 50,946 | Not counted | No violation |
| 0719083 | 1124-1148 (every fourth) | Full pools, 180 s: read errors, disks, truncations, fault points | 987 | 181,210 | 68, 27, 13 | No violation |
| 0719083 | 1149-1151, 1153 | Catalog, machines and cluster | 168 | 22,404 | 0 | No violation |
| 518ebe9 | 1024, 1028, 1032, 1104 | Each with the faults of its failed run | 248 | 57,316 | 0 | No violation |
| 518ebe9 | 1201-1221 | Default | 1,102 | 166,365 | 37, 9, 5 | No violation |
| 518ebe9 | 1224-1252 (every fourth) | Full pools: corrupt labels and writes, kills | 440 | 107,639 | 0 | No violation |
| 518ebe9 | 902 | Under load 5.25 with `--faults` | 36 | 4,092 | Not counted | **A buffer node stopped responding** ([below](#a-buffer-node-that-stopped-responding)) |
| 518ebe9 | 1253-1255, 1257-1259, 1261, 1262 | 240 s: only pauses of both standbys | 671 | 74,492 | 0 | No violation |
| 518ebe9 | 902 | The run under load again, to get the state and stacks of such a node | 60 | 55,297 | Not counted | No violation |
| 728e2d0 | 1401-1421 | Default | 1,215 | 209,704 | 52, 16, 10 | No violation |
| 728e2d0 | 1424-1456 (every fourth) | Full pools, libraries and tape servers | 437 | 143,859 | 22, 10, 7 | No violation |
| 728e2d0 | 903 | Under load 5.25 with `--faults` | 56 | 44,641 | Not counted | No violation |

No stall lost data or gave a wrong answer, and none came from a truncation.

| Seed | State | Fix |
|---|---|---|
| 452 | An empty library disk lost 11 of 12 tapes. Their rewrites and one repack filled the pool, and left two files of 1.36 MB. The reserve counted bytes, but the last four tapes had lost 1.18 MB at their ends | 124dab4 |
| 1024, 1104, 1028, 1032 | Two to ten tapes of a full pool had unreadable labels. Such a copy was detached only with its file on disk. The recalled files took all of the buffer's repack space and had no tape to go to, so the last recalls never started and no tape emptied. The other pool's repack stopped too. In 1104 a user's recall of those files ended the stall; in 1024 users' recalls failed as well, with 503 | 518ebe9 |

A review, not the checker, found that b03b172 trusted an old tape with a blank memory. The checker injected that state and
passed: its tapes are verified every 10 s, and it accepts wrong copies in a damaged library until the repair ends.

### A buffer node that stopped responding

In the first run of seed 902, buffer-0 stopped answering 2.6 s into a pause of both standbys, and stayed so for 11 minutes,
until the cluster was stopped. The history has no pause of it. Its process existed and its port accepted connections, but
`/metrics`, requests that need only the catalog, the heartbeat and the log all ended together. The node was reported as down,
the audits were incomplete (`not_repaired`, `replay_failed`), and the final checks after the restart were clean. The process
was gone before anyone looked at its state, so **the cause is not established**.

| Hypothesis | For | Against |
|---|---|---|
| `fta cluster pause` in one of the 11 other clusters on the machine sent it SIGSTOP | `strace` shows that the launcher scans all of `/proc` (0.27 s when traced), and only then calls `kill` on the ids. With a `pid_max` of 32,768 they are reused within seconds or tens of seconds, and a signal to a thread's id stops its process | It needs a process to exit, and its id to be reused, within one scan. Not reproduced |
| A deadlock of the whole process during a catalog stall | The timing | 573 such pauses without the lab's load, and the second run under load, did not repeat it |

A separate reading of every lock of a buffer node found no cycle. `/metrics` needs only the locks of the server, the
router, the token cache and the metrics library, and none is held across a catalog call, a wait or I/O, except for one log
line after a failed thread creation. So a lock of the catalog client or the replica table cannot have stopped it. That
leaves a stop signal, a stall in the kernel or the allocator, or memory corruption. The signal could also have come from
this cluster's own two `pause` commands, if they were still scanning after 2.6 s. The checker's pause for a disk snapshot
is not in the history, but it always ends with a resume, a kill and a start.

3e541cf sends the signals through pidfds, which removes the first possibility. The runs on 728e2d0 had no such node, but
one case in four runs under load is too rare for that to exclude the second. If it recurs, read the process's state in
`/proc` and take its stacks before the run ends.

The replayer found no violation in any of the four runs under load. With the checker's faults added all missed the gates:

| Seed | Archive p99 (limit 50 s) | Interactive p99 (65 s) | Campaign p99 (170 s) | Put p99 (21 s) | Refused puts (0) |
|---|---|---|---|---|---|
| 901 | 62 | 82 | 305 | 7 | 53 |
| 902, failed | 99 | 144 | 374 | 60 | 892 |
| 902 | 71 | 103 | 341 | 17 | 51 |
| 903 | 58 | 83 | 295 | 7 | 70 |

Each refusal met an injected full file system or, in the failed run, too few nodes with space.

## With manifests of table lengths

Commit c3d87c5, test build, clusters on tmpfs, at most 10 at a time. Each seed ran once. The checker now records every
pause and resume, also those for a disk snapshot, and resumes the nodes if a pause fails for some of them. These events are
not faults, so they relax no check and do not count below.

| Seeds | Run | Faults | Operations | Truncations, repeated, old | Restarts with a manifest | Result |
|---|---|---|---|---|---|---|
| 1601-1621 | Default | 1,209 | 219,068 | 47, 15, 10 | 162 | No violation |
| 1622-1627 | `--faults 'catalog\|cluster\|machine'`, with `catalog_parameters = ["checkpoint_timeout=30s"]` in `settings.toml` | 230 | 27,259 | 0 | 77 | No violation |
| 904 | Under load 5.25 with `--faults` | 59 | 40,925 | Not counted | 5 | No violation |
| 452 | `--faults 'library\|tape'` | 50 | 28,201 | 7, 4, 2 | 100 in this and the next three rows | No violation |
| 1024 | `--duration-s 200 --faults 'empty_disk_library\|missing_tape\|corrupt_write\|kill'` | 93 | 12,039 | 0 | | No violation |
| 1028, 1032 | `--duration-s 90 --faults 'flipped_bits_tape_labels\|kill'` | 82 | 15,147 | 0 | | No violation |
| 1104 | `--faults '^(?!flipped_bits_tape_labels)'` | 63 | 14,172 | 1, 0, 0 | | No violation |

The last four rows repeat the seeds that stalled. Their patterns are reconstructed from the descriptions
[above](#without-an-operator), so their sequences of faults may differ from those of the failed runs.

No fault truncates a table, so a refusal would be a false positive, and cloning would hide it from the checks. None of the
99 member logs contains `pgsql_tmp_table_lengths` or `cannot record the lengths`. A restart was counted when, between two
samples about 0.3 s apart, the id in `postmaster.pid` changed and a non-empty manifest did not; the counts are approximate.
In seeds 1622 to 1627, 17 of the 18 members had a manifest at some time. [Power loss](fault-campaign-machines.md#with-manifests-of-table-lengths)
usually emptied it.

In seed 904 no node was silent for 25 s, and the replayer found no violation and no unfinished work. With the checker's faults
added it missed four gates: 109 refused puts, and p99 waits of 72 s for archiving, 84 s for interactive recalls and 311 s for
campaigns. Every `buffer-full` answer met an injected full file system.

## With a synced manifest

Commit bbe69d4, test build, clusters on tmpfs, about 10 at a time, beside two soaks. Each seed ran once. Restarts are counted as above.

| Seeds | Run | Faults | Operations | Truncations, repeated, old | Restarts with a manifest | Result |
|---|---|---|---|---|---|---|
| 1801-1821 | Default | 1,276 | 247,584 | 54, 19, 8 | 148 | No violation |
| 1822-1825 | `--faults 'catalog\|cluster\|machine'`, with `checkpoint_timeout=30s` | 137 | 18,404 | 0 | 53 | No violation |
| 905 | Under load 5.25 with `--faults` | 58 | 48,366 | Not counted | 5 | No violation |

None of the 78 member logs contains `pgsql_tmp_table_lengths` or `cannot record the lengths`. In seeds 1822 to 1825, all 12
members had a manifest at some time. The round on [nine machines](fault-campaign-machines.md#one-cluster-on-machines-of-one-core) **failed**.

In seed 905 no node was silent for 25 s, and the replayer found no violation and no unfinished work. With the checker's faults
added it missed four gates: 43 refused puts, and p99 waits of 61 s for archiving, 79 s for interactive recalls and 308 s for
campaigns. Every `buffer-full` answer met an injected full file system.

## With fewer searches for the primary

Commit 1a0cd4f, test build, clusters on tmpfs, about 10 at a time, beside soaks and a test suite (load average up to about 190).
Each seed ran once. Restarts are counted as above.

| Seeds | Run | Faults | Operations | Truncations, repeated, old | Restarts with a manifest | Result |
|---|---|---|---|---|---|---|
| 1901-1921 | Default | 1,233 | 197,302 | 56, 12, 10 | 155 | No violation |
| 1922-1925 | `--faults 'catalog\|cluster\|machine'`, with `checkpoint_timeout=30s` | 141 | 16,063 | 0 | 58 | No violation |
| 906 | Under load 5.25 with `--faults` | 49 | 33,876 | Not counted | 6 | No violation |

None of the 78 member logs contains `pgsql_tmp_table_lengths` or `cannot record the lengths`. In seeds 1922 to 1925, 10 of the 12
members had a manifest at some time. The round on [nine machines](fault-campaign-machines.md#the-same-round-with-fewer-searches-for-the-primary)
passed, 9 s within its limit.

In seed 906 no node was silent for 25 s, and the replayer found no violation and no unfinished work. With the checker's faults
added it missed five gates: 780 refused puts, and p99 waits of 39 s for puts, 119 s for archiving, 159 s for interactive recalls
and 362 s for campaigns.

That many refusals resembled the failed run of seed 902, but the cause differs. Kills of the three members in turn, followed by a
kill of the whole cluster, left no status for 43 s. The backlog then took all four buffer nodes from 110 to 147 MB available to
none within about 10 s. They kept answering, refused uploads for 30 s (7,586 of the 7,814 `buffer-full` answers, retries
included), and drained by themselves. The other answers met an injected full file system.
