# The history checker against the new control plane

The election, the catalog server, the leases, the backups and the data path were replaced together. The checker gained five
members, switchovers, faults of a supervisor alone and of single ports, and runs without wake-ups.
[promise-checks.md](../docs/promise-checks.md#current-result) has the details of the last round.

## Rounds

Each round mixes ordinary seeds, seeds with only the catalog's faults or only its damage, and damage seeds (D).

| Commit | Runs | Failing seeds |
|---|---|---|
| 540dd60 | 40 | 3101, 3108, 3110, 3117, 3119, 3123, D2019 |
| 133bb69 | 60 | 3216, 3221, 3225, 3239, D3265, D3271, D3279 |
| 87d197d | 40 | 3308, 3309, 3322, 3323, 3325, 3328 |
| 9813482 | 49 | 3412, 3425, 3428, 3432, 3440, D3465 |
| 5cc4347 | 57 | 3531, D3465, D3542 |

Before the backups were rewritten, the restore had failed in 3 of 7 seeds. It passed all 165 times in these rounds. A failure at
the start of seed 3003 on that earlier build, over a missing `replicas/ff`, did not recur and has no established cause.

## Defects of the product

| Seeds | Finding | State |
|---|---|---|
| 3117, 3216, 3221 | After a restart of all members, the one with the most WAL was damaged and refused logins, so none was elected | Fixed: its supervisor supplies the WAL |
| 3101, 3110 | A member whose PostgreSQL could not open delayed each election by its stall timeout, which doubled: 9, 30 and 81 s | Fixed |
| 3119, 3239, 3308, 3309 | With five members, a switchover in an idle cluster elected another member | Fixed |
| 3108, 3328, 3412, 3428, 3432 | With full pools and no wake-ups, each step of a repack waited for a poll of 2 s, and the deadline of 30 s was missed | A larger margin was not enough. Passes since the guarantee begins earlier and a task that has found work keeps polling |
| D3465 | The same rows differed between a primary and a standby, so each primary was found damaged by its own clone, every 12 s | The loop is fixed. The halt that precedes it remains |
| 3425 | A zeroed page of `pg_xact` hid the database. No pass finished, and the member was never cloned | Fixed in 56e71e3 |
| 3440, 3531 | A clone of the intact third member left a dispute undecidable | Open. In one sample of logs, 12 of 47 rewinds became clones with no logged reason |
| 3323 | A member that crashed in each recovery was not cloned while it restarted, or the primary changed, every 20 s or less | Not addressed. It was cloned 16 s after the last fault |
| D2019, D3279 | A stale page of `tapes` halted the cluster, also after `clear-halt` | A documented limit |

## Errors of the checker

- **Seeds 3123 and 3225: a node never reconnected.** The transport was suspected first. The cause was libfaketime, which shifts
  an absolute `timerfd_settime` on the monotonic clock. Boost.Asio fires an expired timer that way, so one clock jump stopped
  all its timers. A program of five lines reproduced it.
- **D3265, D3271 and D3542: `wrong_file`.** The allowance let a repeated request take effect again, but the check did not know the
  file or the name that resulted. The recorded histories pass the corrected check, and new unit tests fail on a wrong name or content.
- **Seeds 3322 and 3325: `not_repaired`.** The member had been repaired within 25 s, but the check wanted all members healthy at
  one moment while faults kept hitting them. Each must now recover once, and the final check still requires all at once.

## Review of the allowance for damage

- One sample of the audit could extend the allowance to the end of a run, and skip the read-back, even if the cluster then
  repaired what it had reported. The report must now last for 30 s.
- The allowance is wide. It accepts a deleted name that returns and a request that executes twice, and does not check the order of
  operations in any group that changed. Those runs show that no copy is destroyed and no other file is served, and little more.
- The checkpoint before `undetected_damage` is sound: it excuses only a page that is no longer on disk. If faults prevent the
  checkpoint for 30 s, the check is skipped.

## Availability on machines of one core

The fraction of the seconds with a quorum in which a status came within 1 s. No run had a violation.

| Commit | Faults | 3 members | 5 members |
|---|---|---|---|
| 540dd60 | All | 139 of 181, 77% | 116 of 197, 59% |
| 218834b | Only each machine's own kills, pauses, clock jumps and full disks | 203 of 231, 88% | 213 of 241, 88% |
| 5cc4347 | All, with the first run's seed | 138 of 186, 74% | 127 of 198, 64% |

The last run had no status in 98 and 112 of its 245 s. With Patroni and three members it had been about 200, under a
[similar schedule](fault-campaign-machines.md#the-same-round-with-fewer-searches-for-the-primary) and a timeout of 3 s.
Five members get more faults, because each machine draws its own. The logs show these costs:

- A restarted member cannot lead before its verification pass, of 2 to 11 s. Every power loss of all machines pays that, and so
  does the next failover if the other members have not finished.
- The backup nodes streamed again 0.4 to 1.9 s after a new primary took calls, and once after 4.7 s. Answers wait for them.
- A member with a full disk was elected four times in a row, and the first three promotions failed.
- A new primary delays the status by up to 1 s for the nodes' reports.
