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

[promise-checks.md](../docs/promise-checks.md#current-result) has the later ones.

## Errors of the checker

- `undetected_damage` read only the file. In seed 2015 the replay had replaced the page in the shared buffers, as
  `pg_waldump` and a later `pg_checksums` showed. A checkpoint now precedes the check.
- A scheduler that had logged its exit counted as running, probably because its process id was reused. The check now also
  reads the command line.
- At first only a failed audit counted as a report of lasting damage. The alarm for shared damage came later, and counts too.
