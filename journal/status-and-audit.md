# Status, traffic history and the audit

## Problem

`fta status` has to be exact, because the benchmark and the tests wait for its queues to reach zero, and cheap, because
the status page and Prometheus call it every few seconds on a catalog of 50 million files.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| Queue counts | `count(*)` grows with the queue. The leader's summaries alone lag by a tick, and freeze without a leader | Summaries plus the unfolded deltas, in one snapshot |
| Damaged copies | A scan of `segments` | A partial index on `is_damaged`, and the segments of lost tapes by tape id. Only the first 5,000 are examined for lost files, so a lost library cannot make status slow by that step |
| Cluster metrics | Gauges that each buffer node refreshes: 250 nodes would query the catalog whether or not anyone scrapes | `/metrics/cluster`, computed on each scrape |
| Ingest against drain | Sampling in the page: empty when it opens. Heartbeat counters: skewed against the catalog, so their difference can be negative | A trigger on the leader's fold adds the deltas of the `unarchived` queue to a ring of 720 five-second rows |

The rejected options were reasoned about, not built.

## Measurement

One PostgreSQL server, called through psycopg2, on a 32-core VM with a load average of about 23; four calls each.

| Catalog | `get_status` | `list_queues` | `explain_file` | `get_directory_usage`, 50,000 files |
|---|---|---|---|---|
| 10,000 tapes, no file | 12 to 13 ms | | | |
| Plus 2 million files and segments, 1 million recalls on 10,000 queues, 500,000 archive jobs | 25 to 31 ms | 16 to 21 ms | 3 to 8 ms | 67 to 115 ms |
| The same after `VACUUM ANALYZE` | 48 to 54 ms | 25 to 28 ms | 6 to 9 ms | 116 to 118 ms |

No statement of the status reads `files` or `entries` except by key. It has not been run at 50 million files.

## The audit's timeout

A deep audit can read for hours, so no fixed timeout tells a slow node from a paused one. The call is instead cancelled
when the node's lease expires. A library is then audited by its next tape server; a buffer node makes the audit
incomplete, with exit status 75.
