# Two records of each name

## Problem

On 0d23ab8, with one damaged page of `entries`:

- **Zeroed, then vacuumed and refilled.** The index entries of the lost rows remained, and led to the new rows in their
  slots. GET returned other files' bytes, and DELETE or PUT of a lost name would have destroyed them.
- **Stale, from before a MOVE.** The moved files were listed in their old directory too, and its delete purged them.

## Checking the index

| Option | Outcome |
|---|---|
| A second condition at each lookup, such as `parent_id + 0 = id` | Works, but differs by type and is easy to omit |
| An inlined function that raises on a mismatch | Not built: it is right only if the planner evaluates the equality first, and an error in a range scan would stop the purge |
| An inlined function that filters (chosen) | One spelling for all tables. The plans keep their index conditions |

Filtering alone would make `create_directories` and `link_entry` loop forever: the lookup finds nothing, and the unique
index still refuses the insert. `insert_entry` now fails after 20 such attempts. A recheck of `= ANY (array)` is linear
for each row, so `has_any_key` first tries a binary search with `width_bucket`.

## The second record

A parent column in `files` would not cover directories. The parent alone is not enough either: after the rename of
`x.tmp` to `x`, a stale row lets a delete of `x.tmp` destroy `x`. So `entry_links` has the name too, and the protection,
which also lets the repair restore the names of a zeroed page.

- **A missing link fails the lookup.** Tolerating it would keep files readable after a zeroed page of links, but would
  also let a purged directory on a stale page hide its successor.
- **A delete marks the link.** Putting the name into `purge_queue` instead would save one write for each file. A stale
  page could then serve a deleted or replaced file until its purge, which is minutes behind after a large delete. Not built.
- **One transaction writes both records,** so one cleared bit of `pg_xact` undoes both if nothing has read the rows since.
  On 0d23ab8 that returned a moved file to `/incoming`, whose delete erased it. `rewrite_moved_links` adds a second
  transaction, which also sets the hint bits.
- **The first repair rebuilt the indexes last.** With a zeroed metapage no query on the table can even be planned, so it
  now rebuilds them first, and last only if duplicate rows prevent that.

## Cost

CPU time of the one PostgreSQL backend in µs for each file, as the median and range of three runs. Both versions ran
side by side on a machine that was busy with other work, so only the ratios mean anything. There were 40,000 files at
depth 4, with no standby and no tape copies. The right column includes the other R10 checks and the tombstones.

| Operation | 0d23ab8 | With R10 |
|---|---|---|
| Begin and commit an upload, batches of 50 | 301 (297-305) | 356 (353-384) |
| Lookup by path, batches of 50 | 71 (67-75) | 104 (102-108) |
| Lookup by id | 58 (58-65) | 61 (60-65) |
| Localities of 20,000 paths | 11.5 (10.8-16.8) | 20.7 (17.3-25.1) |
| Listing | 12.4 (11.3-14.1) | 13.9 (12.6-14.6) |
| Delete of 20,000 listed paths | 5.6 (5.0-6.1) | 12.8 (8.3-13.9) |
| Their purge | 17 (17-20) | 28 (23-28) |
| Purge of a directory | 22 (20-27) | 34 (32-39) |

`fillfactor = 50` on `entry_links`, which lets the mark avoid an index insert, gave 11.3 (10.9-11.6) for the delete. That
is within the noise, for twice the pages, so it was dropped. An upload into an existing directory now walks its path
twice, not three times; that was not measured by itself. The deletes of 5 million files have not been repeated. By these
ratios the listed one, at 37 s before, is near or over its target of 60 s, and the directory's purge near its 300 s.
[catalog-costs.md](catalog-costs.md) has what was recovered later.

## Paths beyond the limits

Nested moves made paths that no request could name. Accepting longer paths for reads only moves the limit to the HTTP
header. Walking the subtree at each move costs seconds under the exclusive namespace lock. An exact height in each
directory's row would make uploads lock their ancestors. The chosen bound is append-only and covers only directories,
so an upload into an existing directory does nothing; the walk remains for moves that come near a limit.

## Padded lines in path lists

Names can end in a space, so trimming could delete `/a` when a repeated list names the deleted `/a `. The command looks
both up, and stops if only the trimmed one exists. A second column or another Unicode form cannot be told from a missing
file, so `--ignore-missing` prints how many paths it ignored.
