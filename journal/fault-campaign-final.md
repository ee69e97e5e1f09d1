# The history checker against migration, retirement and shared commits

[promise-checks.md](../docs/promise-checks.md#current-result) has the result on 25b6f6d. The soak ran on 4c95fcf, which precedes the
shared quorum commits (9d7ba1f). None of these runs includes ca24b10, which freezes the database's row.

## Changes to the checker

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
| 5014 | The pattern `invariant violated` also matches `item order invariant violated for index "files_pkey"`, 3 s after that index was damaged. The pattern is unchanged |
| Loaded run | It has no earlier result at load 5.5, so it is not known whether 8 cores can repack that much in 120 s |

## The previous result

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
