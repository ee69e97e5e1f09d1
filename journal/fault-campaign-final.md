# The final fault campaigns

[promise-checks.md](../docs/promise-checks.md#current-result) has the campaign and the soak on 83fa71d.

## The runs on 8f7dd00

In 43 runs with 2,465 faults and 560,203 operations, the checks found no lost acknowledged write, wrong bytes, destroyed
copy or halt, outside the allowance. **No run failed.**

| Run | Runs | Faults | Operations | Failing |
|---|---|---|---|---|
| `--seeds 9000-9020`; 8 have five members, and 8 drop all [wake-ups](../docs/liveness.md#wake-ups) | 21 | 1,820 | 269,156 | 0 |
| `--seeds 9100-9105 --faults 'catalog\|cluster\|machine'` | 6 | 361 | 66,923 | 0 |
| `--seeds 9200-9205 --faults damaged_catalog` | 6 | 210 | 56,022 | 0 |
| `--damage-seeds 9300-9308` | 9 | 16 | 117,004 | 0 |
| [`loaded_run.py`](../docs/promise-checks.md#under-the-labs-load) at load 5.5, seed 9000 | 1 | 58 | 51,098 | 0 |

The first four rows are arguments of `campaign.py --duration-s 180`. Each seed ran once, with the test build and its data in RAM.
Up to 15 clusters shared one machine of 32 cores, at first with the test suite, at load averages of up to about 190.
Under the faults, 181 migrations and 186 retirements were seen to finish.

- **Damage under a running primary can be permanent.** 4 of the 9 damage runs had the allowance, and one of them to its end:
  the audit or an alarm still reported the damage after the member's clean pass. Every kept file still had two intact copies.
- **The damage runs do not cover every kind of damage**, which takes 20 seeds. The damage of seed 9303 was not counted as a fault.

The soak passed with seed 9101, on a VM of 4 cores.

**The target of 3,000 faults was missed**, with 2,465. Seeds 9021 to 9035 and damage seeds 9309 to 9311 were planned, and not started
for lack of time. Every run that started has finished and is listed.

- Damage seeds 9302 to 9304 had the allowance until the pass, and 9300 to its end.
- The loaded run missed the gates, which do not apply: 56 refused puts, and p99 waits of 66 s for archive, 95 s for interactive
  recalls and 314 s for campaigns. It shared its machine, so these figures are not comparable with those below.
- By their documented conditions, two new mechanisms had no effect in these runs. The single sync of a member's file system needs
  ext4, XFS or Btrfs, and the data was in RAM. The slow start allows one backend for each core, and the machine had 32.

## The result on e783f23

The only change of the product between d16526f and e783f23 is one condition in the upload pool.

In 77 runs with 3,882 faults and 796,381 operations, the checks found no lost acknowledged write, wrong bytes, destroyed
copy or halt, outside the allowance. **One run failed, through an error of the checker.**

| Run | Runs | Faults | Operations | Failing |
|---|---|---|---|---|
| `--seeds 8000-8039`; 16 have five members, and 16 drop all [wake-ups](../docs/liveness.md#wake-ups) | 40 | 3,136 | 311,783 | **1** |
| `--seeds 8100-8107 --faults 'catalog\|cluster\|machine'` | 8 | 389 | 42,536 | 0 |
| `--seeds 8200-8207 --faults damaged_catalog` | 8 | 257 | 60,839 | 0 |
| `--damage-seeds 8300-8319` | 20 | 34 | 309,349 | 0 |
| [`loaded_run.py`](../docs/promise-checks.md#under-the-labs-load) at load 5.5, seed 8000 | 1 | 66 | 71,874 | 0 |

The first four rows are arguments of `campaign.py --duration-s 180`. The table has each seed's first run, with the test build and
its data in RAM, four at a time on virtual machines of 8 cores (AMD EPYC). The damage seeds ran on a shared machine of 32 cores,
and the loaded run had a virtual machine of its own. Under the faults, 312 migrations and 330 retirements were seen to finish.

- **Seed 8034** reported `undetected_damage` for a page that the WAL had already restored in the member's memory: the checker's
  checkpoint met a failover, and wrote nothing. The checker confirms that checkpoint, and with this the seed passes. The
  [section below](#two-errors-of-the-checker) has the evidence.
- **Damage under a running primary can be permanent.** 12 of the 20 damage runs had the allowance, and 8 of them to their end:
  the audit or an alarm still reported the damage after the member's clean pass. Every kept file still had two intact copies.

## Narrowing the allowance

The documents came to promise more, so the checks on d16526f and e783f23 are stricter than those on 25b6f6d:

| Before | Now |
|---|---|
| After a cleared commit bit, a repeat could delete, move or replace a file | `repeated_change`, `wrong_file` or `destroyed_copy` |
| After a stale page of `tapes`, the run gave `clear-halt` | Any halt fails the run |
| `undetected_damage` excluded `pg_xact` | It covers a zeroed, changed or truncated page of `pg_xact` |

`fatal_log_line` had matched `amcheck`'s `item order invariant violated for index "files_pkey"` (seed 5014). It now skips only
`invariant violated for index "`. Matching only the programs' own `invariant violated at` was rejected, because a reworded message would
then pass silently. A test reads that message from the programs, and requires that the pattern matches it.

## The result on d16526f

| Run | Runs | Faults | Operations | Failing |
|---|---|---|---|---|
| `--seeds 7000-7047` | 48 | 3,964 | 475,061 | 7041, an exception in the checker; its faults are not counted |
| `--seeds 7100-7107 --faults 'catalog\|cluster\|machine'` | 8 | 413 | 44,874 | None |
| `--seeds 7200-7207 --faults damaged_catalog` | 8 | 264 | 65,312 | None |
| `--damage-seeds 7300-7323` | 24 | 37 | 261,331 | None |
| The 14 seeds that had failed on 25b6f6d | 14 | 559 | 128,356 | None |
| `loaded_run.py` at load 5.5, seed 7000 | 1 | 64 | 72,355 | None |

All ran on virtual machines of 8 cores. Of the 30 damage runs, 24 had the allowance, and 7 to their end: 5323, 7304, 7312, 7314, 7315, 7317
and 7320. On e783f23 those were 8301, 8303, 8304, 8312, 8313 and 8315 to 8317. A seed does not fix the interleaving, so one pass of an old
seed is weak evidence for its fix. Before d16526f, 34 runs on a81d557 (seeds from 6500) had no violation.

**These runs missed a defect.** On d16526f a repeated PUT got 507 if it took a pooled upload and a disk filled during its body.
`replay_differs` rejects that answer, but no repeat in the 102 seeds got a 507, and no probe pairs a repeat with a full disk. The workload
does use the pool: in two runs that lost only the replies of `register_uploads` (7403 and 7404), 88 such faults were reached, with no violation.

The gates do not apply to a loaded run, and both missed them. On e783f23 the replayer had 69 refused puts, and p99 waits of 55 s for archive,
73 s for interactive recalls and 297 s for campaigns. On d16526f those were 59, 68 s, 102 s and 335 s.

## Two errors of the checker

Each has a test that failed before its correction. Each seed then ran once more, with the same programs, on a shared machine of 32 cores.

| Seed | Cause | Correction | Second run |
|---|---|---|---|
| 7041 | The pin probe listed a replica directory while `unmounted_buffer` removed it, and raised `FileNotFoundError` | The scan continues with the next disk | 98 faults, no violation |
| 8034 | `undetected_damage` relied on a `CHECKPOINT` that did nothing | It is repeated until the member's redo position has passed the WAL that it had applied | 118 faults, no violation |

In 8034 block 1 of `entry_links_pkey` was zeroed while all five members were stopped. `pg_waldump` of a backup node's WAL shows a full-page image
of that block at 0/E16A2D0, after the member's redo position 0/E135518. So recovery restored the page in the shared buffers, and the member was
rightly verified. The checker's `CHECKPOINT` coincided with a promotion. The first checkpoint record after the damage was written about 0.5 s
after the checker had read the file and reported it. The member's file later had an intact page. The logs do not show which server got the `CHECKPOINT`.

## The result on 25b6f6d

The soak ran on 4c95fcf, which precedes the shared quorum commits (9d7ba1f). None of these runs includes ca24b10, which freezes the database's row.

In 140 runs with 6,708 faults and 1,546,628 operations, the checks found no lost acknowledged write, wrong bytes or destroyed
copy, outside the allowance. **15 runs fail**, and in four of them the service stopped and did not return.

| Run | Runs | Faults | Operations | Failing |
|---|---|---|---|---|
| `--seeds 5000-5063`; 25 have five members, and 26 drop all [wake-ups](../docs/liveness.md#wake-ups) | 64 | 5,128 | 667,552 | **6** |
| `--seeds 5100-5115 --faults 'catalog\|cluster\|machine'` | 16 | 863 | 130,934 | **1** |
| `--seeds 3531,5200-5215 --faults damaged_catalog` | 17 | 573 | 185,662 | **1** |
| `--damage-seeds 3465,3542,5300-5339`; 30 had the allowance, 14 of them to their end | 42 | 73 | 493,443 | **6** |
| [`loaded_run.py`](../docs/promise-checks.md#under-the-labs-load) at load 5.5, seed 5000 | 1 | 71 | 69,037 | **1** |

The first four rows are arguments of `campaign.py --duration-s 180`. Each seed ran once, with the test build and its data in
RAM, four at a time on virtual machines of 8 cores (AMD EPYC). The three seeds below 5000 ran on a shared machine of 32 cores.
The loaded run had a virtual machine of its own. Under the faults, 468 migrations and 503 retirements were seen to finish.

| Failing seeds | Conditions | Effect |
|---|---|---|
| 5049 | Five members, and no damage to the catalog. The primary's clock had jumped by 1 h each way | **No status for over 120 s**, with a primary and four standbys. The cause is not established. One group's history is `inconclusive` |
| Damage 5323, 5339 | A stale page of `tapes` under the primary | **The cluster [halts](../docs/catalog-verification.md#damage-under-a-running-member)**, and again after `clear-halt` |
| Damage 3542, 5322 | A zeroed page of `pg_xact` under the primary | Its clones cannot open the database, and both standbys stay damaged. **In 3542 the service stops.** FTA now freezes the database's row to prevent this; these runs precede that change |
| Damage 3465 | A stale page of `pg_xact` | Two members stay in dispute over `request_outcomes`, and ask for `trust-member` |
| Damage 5331 | A truncated file of `pg_xact` | The member stalls when it is cloned, and does not recover. The other two serve |
| 5114 | Five members; a partition and further failovers during a rewind | The member needs 186 s to recover, and the limit is 150 s |
| 5028, 5052, 5212 | Full pools and no wake-ups; 3 of the 10 such runs | Tape space returns 35 to 42 s or more after the clients stop, and the deadline is 30 s |
| Loaded run | The restart that cuts the reclaim deadline to 120 s | 810 tapes are still being repacked at that deadline. The replayer found no violation |
| 5013, 5027 | An empty library disk | A `retired` tape is listed as `retiring` again |
| 5014 | A stale index page of a stopped member | A false alarm: the checker takes `amcheck`'s report of that page for a `fatal_log_line` |

**The soak passes.** `bench/soak.py --seed 5000` checks for 30 minutes, without faults, that memory, descriptors, tables and
indexes level off. With the release build, in RAM on the shared machine, it wrote 46,504 files, deleted 38,512 and recalled
38,464. No request was retried, the oldest unreclaimed delete was 189 s old (the deadline is 300 s), and the deep audit was clean.

## Changes to the checker for 25b6f6d

- Odd seeds migrate and retire under the faults. A closing probe revokes a token across a failover.
- The allowance accepted any effect of a repeat. It now accepts a repeated PUT on a free name, and other changes only after a
  cleared commit bit. A repeated DELETE answers 204 whether or not it ran again, so each damage run also repeats 48 requests
  whose paths hold newer files, and requires two copies of those files at the end. Old damage seeds thus have another workload.

## Runs before 25b6f6d

D marks a damage seed. All ran on a shared machine of 32 cores.

| Commit | Seeds | Failing |
|---|---|---|
| d6a8fd7, previous checker | 3531, 4000, 4003, D3465, D3542, D3548 | None |
| d6a8fd7 | 1, 4001, 4005, 4007, 4009, D3465, D3542 | D3542: after a zeroed first page of `pg_xact`, every member had lost the password of `postgres`, so no pass finished. 25b6f6d freezes that row |
| c33e928 | 4011 to 4013 | 4011 as 5013, and 4012 as 5028 |

## Evidence on the failures of 25b6f6d

| Seeds | Observed |
|---|---|
| 5049 | The clock of the primary's PostgreSQL jumped by -1 h, and 5 s later by +1 h. The last status came 65 s after that, and calls then timed out. No supervisor logged anything until the cluster was stopped, when each still had a comparison open. A PostgreSQL process that waits on the faked clock would fit, and so would a commit that waits forever. Neither was examined |
| 5114 | `catalog-1` began a rewind from `catalog-0`, which a one-way partition hit 5 s later. It reported three stalls under further faults, and recovered 3 s after it discarded its data |
| D5331 | `catalog-0` was found damaged and began a clone. It reported a stall 11 s later, and still did 10 minutes later. The cause is not established |
| D5323, D5339 | The halt returns after the pass and `clear-halt`. That fits the documented case of a page that has reached all members |
| 4012, 5028, 5052, 5212 | The same conditions had [failed and been fixed](fault-campaign-election.md#defects-of-the-product) before. The grace period and the shared commits are new since then; neither was tested as the cause |
| 4011, 5013, 5027 | In 4011 the empty disk had lost the retired tape's label. The tape was `retiring` in one listing, and `retired` in all later ones. No file was on it |
| 5014 | The pattern `invariant violated` also matches `item order invariant violated for index "files_pkey"`, 3 s after that index was damaged. |
| Loaded run | It has no earlier result at load 5.5, so it is not known whether 8 cores can repack that much in 120 s |

## The result on 5cc4347

These are all the runs on commit 5cc4347, with the test build. None lost an acknowledged write or served wrong bytes, outside
[the allowance](../docs/promise-checks.md#the-allowance) for damage under a running primary, and none destroyed a copy. **One damaged page can still
stop the service until an operator acts**, and the target for availability under faults is missed.

| Arguments of `campaign.py --duration-s 180` | Faults | Operations | Result |
|---|---|---|---|
| `--seeds 3501-3520`; 8 have five members, and 8 drop all wake-ups | 1,567 | 162,235 | No violation |
| `--seeds 3322,3323,3325,3328,3521-3524 --faults 'catalog\|cluster\|machine'` | 405 | 61,593 | No violation |
| `--seeds 3525-3532 --faults damaged_catalog` | 228 | 69,807 | **1 of 8 fails** |
| `--damage-seeds 3465,3540-3559` | 43 | 240,319 | **2 of 21 fail.** 14 had the allowance, 6 of them to their end |

The data was in RAM, with four or five clusters on each virtual machine of 8 cores. The seeds below 3500 had failed before.

| Failing seed | Damage | Effect |
|---|---|---|
| 3531 | A zeroed page of a stopped member, and then failovers | An intact former primary is cloned instead of rewound, so no independent copy decides the dispute. No member leads; the status asks for `trust-member` |
| Damage 3465 | A stale page of `pg_xact` under the primary | The cluster halts over a file id that the catalog seems never to have issued. The run does not try `clear-halt` |
| Damage 3542 | A zeroed page of `pg_xact` under the primary | A repeated MOVE took effect again, which the allowance permits. The checker wrongly reported `wrong_file`, and now accepts that history |

A stale page of `tapes` that reaches all members also [halts the cluster](../docs/catalog-verification.md#damage-under-a-running-member),
which fails a run. None of these runs met that case. Commit 56e71e3 then fixed a member that was never cloned after a zeroed
page of `pg_xact`. Only the seed that had shown this, 3425, has run on it, and passes.

[`loaded_run.py`](../docs/promise-checks.md#under-the-labs-load) and [the soak](soak.md) have no result here for the present election and
catalog server. The [journal](fault-campaign-election.md) has the earlier runs and their defects.

### On separate machines

`standalone.py` recorded each cluster once, for 245 s, on virtual machines of one core: one for each member, four for buffer
nodes and two for tape servers. Schedulers and two synchronous backup nodes shared the latter six.

| Members | Operations | Violations | Seconds with a quorum | Of these, with a status (target 90%) | Longest time without a status |
|---|---|---|---|---|---|
| 3 | 8,263 | None | 186 | 138, **74%** | 19 s |
| 5 | 5,315 | None | 198 | 127, **64%** | 19 s |

Each cluster had 5 power losses (3 of all its machines), 4 partitions (2 one-way), a paused machine, a slow network and a slow
disk. Every machine also had a kill, pause, clock jump or full disk at intervals of 8 to 36 s: 64 and 84 in all.

A second has a quorum if, throughout it, a majority of the members runs, is connected and has disk space. It has a status if
any buffer node answers within 1 s. Much of the miss is [verification](../docs/catalog-verification.md): a restarted member cannot
lead before its pass, which took 2 to 11 s on one core.

## Separate machines, with power loss

Besides the six clusters in [promise-checks.md](../docs/promise-checks.md#on-separate-machines), which ran 8f7dd00, six ran e783f23 with 597 such faults, 121 damaged pages
and no violation. Six more ran d16526f without damaged
pages: 618 faults on their own machines, 38,695 operations and no violation. With damaged pages, a status came within 1 s in 66 and 73%
(three members) and 76 and 78% (five) of the seconds with a quorum.
