# Availability on machines of one core

**Problem.** Under the [fault schedule](fault-campaign-election.md#availability-on-machines-of-one-core), a status should come
in 90% of the seconds with a quorum. **The target is still missed, and the changes below show no gain.**

The scripts were rewritten from that description, so the times of the faults differ from the earlier runs. Each cluster had
69 to 80 local faults and 12 outside ones in 245 s. Every run is listed. A seed does not fix the interleaving.

| Build | Seed | 3 members | 5 members |
|---|---|---|---|
| 7c99c7a | 1 | 136 of 181, 75% | 180 of 219, 82% |
| With the changes, the disk reserve and the resignation | 1 | 114 of 180, 63% | 162 of 216, 75% |
| | 2 | 138 of 195, 71% | 168 of 218, 77% |
| | 3 | 161 of 202, 80% | 166 of 209, 79% |

The last six histories have no violation; the first two were not checked. One baseline run cannot separate a regression from
variance, and the six ran at the same time. The reserve and the resignation were then removed, and that build is not measured.

## Where the seconds go

These are single incidents from the merged logs, not totals.

| Cause | Cost |
|---|---|
| Process start and crash recovery | 0.3 to 0.9 s |
| Verification at a cold start | 1.8 to 3.8 s in the baseline |
| From the promotion until the catalog server takes calls | 0.15 to 0.9 s; 4.6 s beside two clones and a rewind |
| From then to a status: backup streams, registration and reports | Up to 2 s |
| A rewind | 5 to 12 s, against 1.3 to 5 s for a clone. `pg_rewind` 15 copies every WAL segment of the source |
| A member restarts, or the primary is lost, while too few others have caught up | Until another member returns. The measure counts a quorum, but rules 2 and 5 must wait |

## Changes

| Change | Result |
|---|---|
| One query for 32 small indexes; no comparison of empty tables; witnesses in a ring; a silent witness is dropped | Together, the first pass fell from 3.0 to 2.1 s at the median, and from 17.2 to 10.2 s at worst |
| The target's real timeline is written into `pg_control` for `pg_rewind` | No rewind of 76 was skipped for lack of a checkpoint, against 1 of 14. Seven failed for a full disk or a lost source. It keeps the copy independent, but is slower than the clone that it replaces |
| A fallback copy (rule 11) | Taken 6 times and used twice. The simulation no longer excuses a halt for missing WAL |
| A reserve file of 16 MiB, released when the disk is full | **Removed.** PostgreSQL still panicked 6 times a cluster, against 5.5: a writer that fills the disk takes the reserve too |
| A primary with a full disk resigns | **Removed.** It adds a failover where the baseline's primary kept committing |

A full disk also gave one false verdict of damage, through `could not write init file`. That error is now transient.

**Not tried.** Standbys and backup nodes stream the current 16 MiB segment again after each promotion, and each timeline adds
a segment to a rewind. Smaller segments would shorten both, but the size is a constant in the members and the backups.

## Checks of the fallback copy

The simulation passed 10,000 schedules without its former excuse, and the mutation `keep_no_fallback` fails at seed 768. Alone,
the mutation `forget_abandoned_position` is no longer detected in 50,000 schedules, because a member is now empty only if a
majority has its commits. It therefore runs together with `keep_no_fallback`, and seed 385 then violates safety. The Spin model treats a rewind as one step, and is unchanged.
