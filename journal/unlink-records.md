# What permits an unlink or an overwrite

## The problem

The catalog answered `removed` for any issued id without a row, so one zeroed page of `files` unlinked both replicas of
102 files. To find the other cases, `test_no_single_page_destroys_data` zeroes each page of a small catalog in turn,
replaces it with each saved earlier version, and runs the destructive operations. On 0d23ab8, pages of `files`,
`replicas`, their primary keys and `storage_classes` (a null copy count read as evictable) released needed replicas, and
a stale page of `tapes` sent a write mount to a position before live segments. Separate tests showed that a page of
`segments` let a lost tape be reclaimed or truncated with live files on it.

## Tombstones

| Option | Size for 500 million files (computed) | Verdict |
|---|---|---|
| A row for each id | About 28 GB with its index | Too large |
| Rows that expire | Small | An older disk raises a false alarm |
| Ranges | No better than rows | File and replica ids share a counter, so file ids are never adjacent |
| A bitmap with 1,024 ids in a row | About 0.3 GB | Chosen |

Only files have tombstones. Those of replicas would make the evictions of all nodes contend for the same rows, and are
not needed: an unrecorded replica of an existing file either meets the conditions of an eviction, or is recorded again.
Unlinking it because two other replicas are recorded was rejected, since those two rows usually share a page. A returning
node can therefore hold a third replica until the file is archived.

An abort writes no tombstone itself, because it runs before files are locked and the purge locks tombstones last. Its
upload row serves until that expires.

## A cleared bit of pg_xact

It undoes a whole transaction consistently, so no two tables disagree. A hidden upload commit looks exactly like a gateway
that crashed before its commit.

| Second record | Verdict |
|---|---|
| Another transaction before the 201 | A third quorum commit for each upload |
| Another transaction soon after | Leaves a window, which a shutdown keeps open |
| A mark beside each replica | Another request and sync for each upload |
| `pg_commit_ts`, for the `xmax` of the upload's row | Chosen: no window, and no further statement in an upload |

A first design assumed that the cartridge memory already showed a hidden batch of segments. It did not after a reclaim,
whose higher generation made any memory look old. `past_end_positions` closes that.

## Cost

Buffer accesses for each file, with 2,000 files, before and after: archive 176 and 182, notice of an evictable replica 29
and 39, eviction 53 and 58, purge 40 and 41. A poll without notices now returns before it starts the state query. CPU
time was not measured on an idle machine.

## What it does not give

Progress. After a page of `files` was zeroed, PostgreSQL refused the updates of intact files with "heap tid from index
tuple points past end of heap page", so a sole member archived nothing more. Only another member or a backup ends that.
