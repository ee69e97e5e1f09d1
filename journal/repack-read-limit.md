# The limit on repack reads

## Problem

`loaded_run.py` at load 5.5, seed 5000, ends with a restart that gives the drives 400 MB/s and cuts the reclaim deadline to 120 s.
On an 8-core VM, 810 tapes were still being repacked at that deadline. The guess was that the machine was too small.

A repeat with samples of the catalog showed a defect of the policy instead. It took about 205 s for 1,473 tapes with 56,562 live
copies, with **one read mount on 400 drives**, and the machine was 70% idle.

## Cause

`get_max_repack_read_count` divided repack's buffer space (385 MB) by what a streaming drive reads until its rewrites are recorded
(over 440 MB). But these tapes hold a few MB each, so a drive spends its time on mounts and fills far less. Any cluster with fast
drives, a small buffer and many nearly empty tapes had this limit. It is not a regression of the last changes.

## Options

| Option | Verdict |
|---|---|
| Use the mean queue | The longest queues are read first, and would overfill the buffer |
| Use the longest queue | One long queue with a late deadline would hold back all the short ones |
| **Count the queues that fit together, from the longest** | Chosen. With only long queues the limit is unchanged |

## Result

On the same cluster after the change, 1,446 overdue tapes with 99,316 live copies were emptied in 36 s, with up to 58 read mounts,
and erased in another 3 s. That is 2,700 copies a second instead of 275, and the machine was 9% idle. Each is one run.

The whole loaded run then passed, with 71 faults and 64,200 operations. Its first status, 22 s after the restarted cluster was
ready, had no unreclaimed delete.

In the simulator (`--tick-cycles 0.015`, a deadline of 600 s) the results are identical for four seeds at load 2, two at load 4,
one at load 5.5, and the scenarios `small_buffer`, `tiny_buffer`, `nearly_full`, `library_12` and `mixed_capacities`. Only these
change; seconds, with waits at p99:

| Trace | Archive | Interactive | Campaign | Reclaim delay | Mounts |
|---|---|---|---|---|---|
| Load 1, seed 11 | 21 → 24 | 31 → 30 | 77 → 77 | 464 → 466 | 3,307 → 3,331 |
| Load 1, seed 12 | 20 → 20 | 24 → 26 | 71 → 74 | 466 → 455 | 3,156 → 3,114 |
| Load 1, seed 13 | 23 → 22 | 29 → 30 | 84 → 83 | 469 → 466 | 3,282 → 3,265 |
| Load 1, seed 14 | 20 → 20 | 27 → 27 | 59 → 64 | 469 → 470 | 2,903 → 2,909 |
| `churn` | | | | 178 → 188 | 1,887 → 1,861 |
