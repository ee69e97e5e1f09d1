# Pin limits that hold

On three nodes of 100 MB (a recall share of 37 MB each), one user staged 35 files of 4 MB and released none. Another
user's single recall then never finished. The limit of 90% was applied by the scheduler, to mounts. A running mount had
already fetched a page of jobs, and publishing a replica pinned it without a check.

## Where to check

These options were compared by reasoning; only the chosen one was built.

| Option | Defect |
|---|---|
| Hand out only the jobs that fit the budget | Two mounts spend the same budget, unless the catalog records claims on recall jobs |
| Revoke pins when another user waits | The client was told `COMPLETED`, and its read then fails |
| Check when the replica is published (**chosen**) | A mount reads on until its next refresh of the jobs. Those files stay on disk, evictable, and are pinned later |

A refused file can be evicted by its user's next recall and queued again, so the drives would loop. The scheduler's own
test (pinned bytes at or above 90%) misses a user who stops just below the limit. `grant_pins` therefore records the
users whose waiting file it refused, and neither the scheduler nor a mount serves them. The row in `pin_waiters` outlives
an eviction, so the user stays blocked until that file would fit.

Pins are granted by user. Before, one user's pin completed every request for the file, also those beyond their limit.

## 90% is not enough

| Files | Fit in the share | Within 90% | Pinned now | The other user's recall, before and now |
|---|---|---|---|---|
| 35 of 4 MB | 27 | 24 | 24 | Unfinished after 30 s; completes |
| 14 of 10 MB | 9 | 9 | 8 | Unfinished after 30 s; completes |

With files of 10 MB, 21 MB remain, but as 7 MB on each node. A second greedy user could also take the last 10%. So a pin
other than a user's first must leave space for a file of its size on one node. Requiring that much on every node needs
no query, but would limit a user to two files of 20 MB or one of 25 MB here. It serves as the fast path; closer to the
limit the pins are added up by node. Above 1,000 pins the nodes' reports replace that sum, and can lag by a heartbeat.

A file that is larger than the pinned ones, and than a tenth of a node's share, has [its own rule](bug-x18-large-recall-waits-for-pins.md).
