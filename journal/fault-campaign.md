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
