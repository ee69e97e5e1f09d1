# Damaged pages and unmounted disks in the history checker

Kills and whole-disk faults had passed, while one damaged page or an absent mount lost data.

## Where the allowance lives

Damage under a running primary can last: the primary's next write sends the whole page to the standbys. Among the other
faults, an allowance for that would excuse their effects for the rest of the run. So such damage has runs of its own, with
one fault each, and the ordinary runs have no allowance. The cost is that it never overlaps a partition or a second fault.

## Making damage visible

- A zeroed page under a bare server still gave 2,000 rows. After `evict_shared_buffers` it gave 1,774.
- The first two runs on 0d23ab8 found nothing: they had drawn `repack_cursors` and `tape_datasets`. The main tables got
  more weight, and 8 of the 20 variants name their table.
- The fullest page of `entries` found nothing either. Violations came after three changes together: the middle page, a
  vacuum before the first read, and suspended users.
- 20 ordinary seeds of 180 s damage only about 24 members. Four seeds with `--faults damaged_catalog` found two defects
  that those had missed, so run both.

## On release 0d23ab8

| Run | Violations |
|---|---|
| Damage seed 12: zeroed page of `entries` | 16 `wrong_file` |
| Damage seed 13: zeroed page of `files` | 49 `destroyed_copy` |
| Damage seed 16: stale page of `entries` | Names stay missing and a listing fails. No copy was destroyed |
| Damage seed 14: zeroed page of `segments` | None |
| Seeds 1, 2, 5 and 7 with only damage to stopped members | 5: a stale page of `pg_xact` halts every node. 7: `undetected_damage`, `unavailable` |
| Seed 1 with only unmounted disks | `written_to_mount_point` in all four faults |

## Defects in the first versions of the fixes

| Seed | Finding |
|---|---|
| Most | A node that started during a halt waited forever for its disk's record, instead of exiting |
| 2011 | One cleared commit bit on a stopped member left the catalog without a primary |
| 2020 | An intact member stayed `verifying` for minutes after failovers |
| Damage 13, 2000, 2004, 2012, 2016 | Damage that had reached all members left all three damaged permanently |

These are all the runs on commit ca0fdf9, with the test build and data in RAM. In none was a copy found destroyed.

| Arguments of `campaign.py` | Machines | Minutes | Result |
|---|---|---|---|
| `--seeds 2021-2040 --duration-s 180` | Five of 8 cores, 4 seeds each | 7 | No violation in 117,089 operations and 1,196 faults, of which 24 damaged a member and 17 unmounted disks |
| `--seeds 2011,2015,2020 --duration-s 180`, which had failed earlier | One of 8 cores | 6 | No violation |
| `--seeds 2041-2044 --faults damaged_catalog --duration-s 400` | One of 32 cores | Over 11 | **2 of 4 fail** |
| `--damage-seeds 2000,2012,2016,2019,2020-2039 --parallel 8` | The same, at the same time | 9 | **5 of 24 fail.** 11 runs needed [the allowance](../docs/promise-checks.md#the-allowance) to their end |

| Failing seed | Damage | Effect | State |
|---|---|---|---|
| 2043 | A cleared commit bit of a stopped member | No primary for 120 s, although the other two members are intact | Open |
| 2044 | A zeroed page of `pg_xact` of a stopped member | The member stays `verifying`, and is not cloned | Open |
| Damage 2019, 2039 | A stale page of `tapes` under the primary | The cluster halts, also after `clear-halt` | A [documented limit](../docs/catalog-verification.md#damage-under-a-running-member), which the checker does not allow |
| Damage 2000 | A zeroed page of `files` under the primary | Both standbys stay damaged | Changed since, and not run again |
| Damage 2029 | A truncated `leader` under the primary | PUTs get 400, and are stored | Changed since, and not run again |
| Damage 2024 | A stale page of an index of `entries` under the primary | Names stay missing under an alarm, with a clean audit | The allowance now accepts that alarm; not run again |

[fault-campaign-election.md](fault-campaign-election.md) has the later runs.

## Errors of the checker

- `undetected_damage` read only the file. In seed 2015 the replay had replaced the page in the shared buffers, as
  `pg_waldump` and a later `pg_checksums` showed. A checkpoint now precedes the check.
- A scheduler that had logged its exit counted as running, probably because its process id was reused. The check now also
  reads the command line.
- At first only a failed audit counted as a report of lasting damage. The alarm for shared damage came later, and counts too.
