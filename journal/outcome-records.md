# A second record of each outcome

## Problem

Damage seed 3542 zeroed a page of `pg_xact` under the primary. That hid a stored outcome, and the repeated MOVE took a newer
file. A zeroed or stale page of `request_outcomes` or of its primary key did the same. In seed 3465 a stale page of `pg_xact`
hid a row of `issued_file_ids`, and the cluster halted. In each case the absence of one row was taken as evidence.

A test found one more case: after a zeroed page was refilled, the expiry followed old index entries to new outcomes and
removed them a day early. It now checks the row's own time.

## Pages of the table and its index

| Option | Outcome |
|---|---|
| A second record only for DELETE, MOVE and a replacing PUT | Wrong: the repeat of a PUT to a new name replaces whichever file has that name later |
| The key in the file's row, copied when the file loses its name | Not built: the move of a directory touches no file's row, and a refused request has no file |
| A background task that copies the keys | Not built: the same index insert, and an interval without a second record |
| A table of keys, filled by a statement trigger (chosen) | One more narrow insert. A PUT of a new name in an existing directory does not read it, because it destroys nothing |

The commit of an upload writes 2,487 bytes of WAL with the trigger and 2,331 without (1,000 uploads in batches of 50, one run).
CPU time was not measured.

## Pages of pg_xact

One transaction writes both records, so one such page hides both. None of the rejected options was built.

| Option | Outcome |
|---|---|
| Rewrite the key in a later transaction, as for a moved name | A page covers 32,768 transactions, so it usually hides the rewrite too |
| Read each key after its commit, to set its hint bit | Hint bits are not replicated reliably, so a promoted standby may lack them |
| Keys in preallocated bucket rows, whose `xmax` exposes a hidden update | Exact even for one bit, but batches would wait for each other's row locks |
| Compare all of `pg_xact` with `pg_commit_ts` before each change | A day at 1,000 transactions a second has 2,600 pages |
| Freeze the keys early | Alone, it leaves the last seconds open, and its vacuum removes the hidden keys |
| Freeze, and compare the last commit of each unfrozen page (chosen) | Usually no page is compared, and about four at most while vacuum keeps up |

`request_outcomes` is deliberately not frozen early. A vacuum on the damaged primary would remove its hidden rows from the intact
standbys too.

## One cleared bit

The check of each page's last commit misses a single bit, which hid both records until the key was frozen.

| Option | Outcome |
|---|---|
| Compare every unfrozen transaction before each change | Not built: up to 130,000 lookups a request while a long snapshot delays the freeze |
| Recent keys in the catalog server's memory | Not built: empty after a failover, which is when a standby's rows have no hint bits |
| A subtransaction in the trigger | Not built: a batch of over 64 requests overflows PostgreSQL's cache of subtransactions, which slows down every snapshot |
| Collect a batch's keys, and insert them in one subtransaction at its end (chosen) | A subtransaction has its own commit bit, and is visible by that bit alone. It replaces the trigger |

CPU time of the backend in microseconds a request, over 1,600 requests, in three alternating runs on an idle virtual machine.
The differences are within the noise. Each batch with an outcome uses one more transaction id.

| Operation | Trigger | Subtransaction |
|---|---|---|
| `commit_upload`, alone | 984, 866, 957 | 735, 652, 901 |
| `commit_upload`, batches of 16 | 200, 184, 196 | 223, 151, 229 |
| `delete_entry`, alone | 672, 535, 667 | 664, 539, 638 |
| `delete_entry`, batches of 16 | 465, 377, 448 | 417, 338, 432 |

## The halt over an unknown file id

For the halt, judging ids by the sequence of incarnations was rejected: an older catalog usually knows the incarnation, and
lacks only its later ids. The same comparison instead tells lost commits from an older catalog.
