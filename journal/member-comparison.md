# Comparing catalog members

A zeroed or stale page has a valid checksum, so one member cannot tell that it has lost rows. `src/catalog_member`
compares two members through SQL, under writes, and checks what one member can check alone.

## What is compared

| Object | Item | Why not simpler |
|---|---|---|
| Tables, TOAST tables, system catalogs | Hash of `ctid`, `xmin` and the columns of each visible row | Without `xmin`, a hot row that alternates between two values looks unchanged. Values larger than a page are left to the TOAST table, or one range of `delete_log` could read gigabytes |
| Sequences | `last_value + log_cnt * increment` | A standby's `last_value` is up to 32 ahead |
| Indexes | Hash of the bytes of a page that replay reproduces (`pageinspect`) | See below |
| `pg_xact` | `pg_xact_status` of ended transactions, in the pages whose files differ | A hint bit hides a changed status until replay replaces the page. The files alone lag behind the buffers, and a query for every id would take minutes |

A step compares the digests of 256 blocks, then those of 16 blocks where they differ, and only then items.

## Telling a write from damage

A row version exists for one interval of the history. If one member shows it in two reads, the other must show it in a
read between them, provided that each read waits for what the previous one saw. There are two such waits:

- **A standby waits for the primary's WAL.** The flush position is not enough, because an asynchronous commit is visible
  before it is flushed. The primary commits an empty message locally, which flushes the rest.
- **A primary waits for its own commits.** A standby shows a commit at replay, and the primary only after the quorum has
  confirmed it. Three plain repeats would report such a row as damage for as long as the quorum is absent.

An error counts as damage only if it occurs in six attempts, with the relation looked up again before each repeat. That
absorbs recovery conflicts, `REINDEX CONCURRENTLY` and the replacement of the schema `fta`.

## Indexes

| Option | Result |
|---|---|
| `bt_index_check` with `heapallindexed` | Finds missing entries, but no dangling ones. It holds one snapshot for the whole index, which stalls replay and is then cancelled on a standby. Kept for tables up to 64 MiB, and for a sole copy |
| An index scan and an index-only scan against a table scan | Finds dangling entries whose slot is reused or whose page is all-visible, and needs no extension. Kept, with the same limit |
| Page LSNs of two members | Not built: hints also set the LSN, so intact members need not agree on it |
| Page contents of two members | Bounded steps, and finds every stale page. Chosen |

## Wrong guesses

- A zeroed table page was expected to fail an index check. It passed `amcheck`, and scans skip the entries that point
  into it. The structure check now searches the leaves for such entries.
- Damage was expected to have the SQLSTATE `XX001` or `XX002`. A zeroed page of `pg_operator` gives "operator does not
  exist", and one of `pg_type` "cache lookup failed". So a member also counts as damaged if it keeps rejecting a query
  while the other answers.

## Speed

Ranges of three runs on two idle bare servers with data in memory, from the test build. The 32-core machine had a load
average of 55 from other work, so these are lower bounds on the speed.

| Catalog | Threads | Comparison | Structure | Structure with `is_compared` |
|---|---|---|---|---|
| 3,000 files (34,000 rows with the system catalogs) | 1 | 0.49 to 0.67 s | 0.31 to 0.37 s | |
| | 4 | 0.20 to 0.24 s | 0.16 to 0.17 s | |
| 1 million files (3.0 million rows, and their indexes) | 1 | 4.6 to 5.2 s: 0.6 million rows/s | 4.8 to 5.1 s | 1.7 to 2.4 s |
| | 4 | 1.1 to 1.3 s: 2.3 to 2.8 million rows/s | 1.7 to 2.0 s | 0.9 to 1.1 s |

A pass holds 24 bytes for each step, and the items of 16 blocks for each thread. With all of `files` lost on one member,
it stopped at the limit of a million ids, after 10.7 s on 8 threads and with 107 MB resident.

## Not covered

Queries read through the server's buffers, so damage to the file under a cached page shows only after its eviction or a
restart. Other databases and the free space maps, which PostgreSQL rebuilds, are not read.

If the primary crashes during DDL, its locks stay on the standbys until a promotion, which waits for their comparison.
Standbys therefore leave locked tables to the next pass.
