# Class migration and retired tapes

## Problem

`fta class set` affected only new files, and a repack kept each copy in its pool. Data could not move to a new tape
generation, or from one copy to two. An emptied tape always returned to scratch.

## Where the new copies live

| Option | Verdict |
|---|---|
| Change `files.class_id` at once, and let repair write the missing copies | Rejected on paper. Every pending file would stop being archived and evictable, and a file only on tape would read as `UNAVAILABLE` |
| Separate tables of migration jobs and segments | Rejected on paper. Claims, records, purge, audit and tape totals would each need a second path |
| **Keep the class, and number the new copies after the old ones** (`files.copy_pool_ids`) | Chosen. `reconcile_locked_files` sees a missing copy, so recall, rewrite and repair need nothing new. Other files pay a null check |

The switch is a transaction of its own, because it locks the old copies' tapes, and a reconcile can run after tapes have
been locked in id order. The first version also ran the R10 check when the last segment was recorded. It never passed:
`record_segments` moves the tape's end of data only afterwards.

Reusing repack had two consequences, both found by reading the policy:

- Repack jobs may take a pool's spare tape, but a migration frees no tape in its target pool. So a scan admits only the files
  that fit, and ingest leaves their space (`pools.migration_bytes`).
- A repack read from a tape that is not being repacked counted as having the earliest deadline. A large migration would have
  taken the drives that reclaim is guaranteed. Its recall jobs are now marked.

## The count in the status

An exact incremental count is not possible: one `class set` or move changes it for millions of files. A periodic walk of
all names would run for ever. Instead, those two changes queue a scan of their subtree, which marks the files that differ,
and triggers keep the totals. The same scan finds the files of a migration.

With 100,000 files on one PostgreSQL server, from `EXPLAIN (ANALYZE, BUFFERS, WAL)`:

| Call | Page accesses | WAL |
|---|---|---|
| `get_status`, no file marked | 83 | |
| `get_status`, 78,000 files marked | 83 (104 on the first call after a vacuum) | |
| Marking 500 files | 12,000 to 14,000 | 0.25 MB |
| Admitting 500 files, from two copies to one | 49,000 | 0.40 MB |
| Switching them | 79,000 | 0.57 MB |

The status reads no row of a file. It was not measured with 10 million files.

## Retired tapes

A retired tape is permanently full, which every writer already respects, and it is reclaimed and erased like any other.
Rows of removed tapes and libraries stay: tape names are numbered by counting rows, and an old cartridge must never meet a
new row of its name (R7).
