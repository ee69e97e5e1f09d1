# The grace period of deleted files

## Problem

With the 90-day deadline, idle drives erased 138 of 140 tape copies within 11 s of `fta rm -r`.

## Where the tape waits

Holding the tape back in `reclaim_tapes` was the first idea. The catalog would need the deadline and the pool's shortage,
and the leader's space accounting would need a fourth kind of tape. But a reclaim changes only the catalog: the bytes stay
until the next erase or write mount. So the rule is in the policy (`get_grace_left_s`), and the simulator runs the same code. The
erase waits, and writes take such a tape last, which also defines "short of scratch tapes" without a threshold.

The period counts from the tape's *last* purge. Counting from its oldest delete would give no time to a delete on a tape
that was already dirty. It ends at two thirds of the oldest delete's deadline, so that repeated deletes cannot postpone it.

`fta-bench simulate --tick-cycles 0.015` on `lab_day.py --load 4 --reclaim-deadline-s 600 --duration-s 1080`; before → after,
in seconds, waits at p99. No put was refused.

| Seed | Reclaim delay | Archive | Interactive | Campaign | Mounts |
|---|---|---|---|---|---|
| 11 | 497 → 509 | 29.1 → 29.1 | 32 → 32 | 84 → 87 | 7,697 → 7,778 |
| 12 | 543 → 556 | 38.1 → 31.5 | 34 → 33 | 94 → 102 | 7,946 → 8,000 |
| 13 | 420 → 421 | 29.1 → 29.1 | 32 → 31 | 74 → 76 | 7,555 → 7,654 |
| 14 | 417 → 417 | 29.1 → 29.1 | 33 → 32 | 81 → 87 | 7,611 → 7,742 |
| 15 | 543 → 504 | 29.1 → 29.1 | 32 → 33 | 86 → 92 | 7,611 → 7,691 |
| 16 | 495 → 494 | 29.1 → 29.1 | 33 → 31 | 89 → 86 | 7,651 → 7,664 |

Seed 12 misses the archive gate of 30 s both times. The period costs about 1% more mounts and 4 s of campaign wait.

## Listing a delete's files

| Option | Verdict |
|---|---|
| Scan the tapes' headers | They have the paths at the time of writing, and say nothing of deletes |
| Keep a row for each deleted file | An insert and an index entry for each file, in the purge |
| **Two rows of arrays for each batch of the purge** | Chosen. The purge has the values already, from the rows that it deletes |

For a directory of 100,000 files with two copies, the two inserts take 2% of the purge's time by
`pg_stat_xact_user_functions` (one run on a busy machine, without the building of the arrays), and 42 bytes for each file.

Extraction reads the cartridge files on the tape server, as the deep audit does. A real drive would need a kind of mount for it.
