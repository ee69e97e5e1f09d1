# Making the reclaim deadline cheap

## Problem

[The guarantee](reclaim-deadline.md) kept the 600 s deadline of `lab_day.py --duration-s 1080`, but load 1 missed the wait
gates and load 3 refused 15,178 puts. Counting rewrites by source at load 3 gave 1.95 GB from old tapes, 1.62 GB of new
files and 0.70 GB that had already moved once, for 1.70 GB deleted from tape. Over half of the work was self-inflicted.

Figures are simulated (`--tick-cycles 0.015`) unless marked real. Waits are archive/interactive/campaign p99 in seconds.
[reclaim.md](../docs/reclaim.md) has the final ones.

## Bounds

A write discards all that follows it, so only the survivors after a tape's first dead byte must move.
`bench/repack_bound.py` sums those of the old tapes: 0.65 to 0.74 bytes per deleted byte at load 4. Emptying whole tapes
moves about 30% more. With whole tapes and no rewrite of new files, drive time allows load 5.0.

Where the 400 drives go at load 4, seed 11, from the first bulk delete until the users leave:

| Activity | Drives |
|---|---|
| Writing new files, and all flushes | 186 + 6 |
| Reading for users | 30 |
| Reading for repack or prefetch | 26 |
| Rewriting | 45 |
| Load, locate, rewind and unload of old tapes (57 without a deadline) | 76 |
| The same for new tapes (3 without a deadline) | 25 |
| Between mounts | 6 |

The last delete's deadline falls after the users have left, so this window holds about four fifths of the rewrites. A
trace that kept deleting at this rate would sustain less than load 4.

## Each change's own gain

One change is undone in each row. Load 4, four seeds that were not used for tuning, with the batched writes, cache and
prefetch of the default policy.

| Undone | Seeds that meet the gates | Worst archive p99 | Rewritten, GB | Write loads |
|---|---|---|---|---|
| Nothing | 4 | 29 | 1.88 | 1,999 |
| Move only the suffix, then truncate | 0 | 340 | 4.07 | 3,509 |
| Pace the work, ahead of users with slack | 0 | 52 | 1.83 | 2,358 |
| Rewrites stay with one dataset under a backlog | 0 | 44 | 2.11 | 2,211 |
| Small cartridges are written last | 0 | 37 | 1.96 | 1,984 |
| Rewrite mounts are sized for 1.5 cycles, not 0.25 | 1 | 61 | 1.92 | 2,718 |
| Ingest tapes may need 60% of the time left, not 35% | 2 | 47 | 1.87 | 2,777 |
| Tapes of rewrites only 22% | 3 | 42 | 2.13 | 1,705 |
| A tape that a delete closes is repacked at once, from the buffer | 3 | 42 | 1.85 | 2,027 |

The suffix matters most because data tends to die young, when it is still near the end of its tape. The truncation reuses
that of lost tapes, with its generation fence and its count of segments (R10). Its price is a second repack if a delete
hits the prefix meanwhile. Extending the first was rejected: a late delete would add a whole tape under the old deadline.

Without the default policy's gains, an early version of these changes failed at load 3.5. That run also checked the
simulator: real 81/132/201, a reclaim delay of 554 and 2.03 GB rewritten; simulated 86/127/203, 562 and 2.02 GB.

## What failed

- **The suffix alone.** Load 3 went from 334/627/767 only to 135/184/401. Ingest filled the truncated old cartridges, on
  which a locate or rewind takes 125 times as long per byte.
- **Ingest that stays with its last dataset.** Batches already keep datasets together. It saved little, and raised the
  default trace's interactive p99 at load 5.5 by 6 to 10 s on five of six seeds.
- **Ingest that waits for its own dataset** in a busy library halved the rewrites of new files on some seeds, and lost as
  much in idle drives.
- **Keeping ingest off the tapes of rewrites** (on in the table above) changed nothing at load 4. In `small_month` with 14 days it
  raised the archive p99 from 5,953 to 14,440, so it was removed.
- **Rewriting onto reclaimed small cartridges**, to save their erase mounts, cost more in rewinds.
- **A priority that grows as a tape nears its deadline**, and **ingest priority by queue age**, gained nothing.
- **Starting every due repack, so that users' mounts read them for free.** Those mounts then did the work of a later
  deadline while an earlier one fell behind. 0.3 repacks per drive beat 2.
- **One guarantee for the whole library.** A few late tapes gave every drive to reclaim, also for deadlines minutes away.
  Each deadline now has its own share.
- **A margin of 8% with the old guarantee** (from 50% to 75% of the time left). One trace at load 6 took 603. From 40% to
  65%, the worst of eight is 579. The real replays ran before this change and a retuning of the users' priorities; the
  former leaves their three traces' simulated results as they are, and with both they still meet the gates.

## The known gaps

| Gap | Cause | Now |
|---|---|---|
| With 200 drives, two of four traces were late | The amplification above, and a late start | None of nine is late |
| `month` with 14 days had an interactive p99 of 2,824 | Probably a backlog that only the guarantee cleared | 446, against 431 with 90 days |
| A full pool stalls if deferred repairs hold the repack space | They wait for the repack, which waits for their space | It reads into the recall space until a rewrite is queued |

The fault campaign found two more. A 30 s deadline was missed when wake-ups were dropped, because each step then waits for a
poll; the margin now has an absolute floor, and a task keeps polling just after it has found work.
A full pool stalled for ever because the repack reserve left recalls 0.79 MB,
the ledger withheld all of that for a refused larger recall, and the repack needed a user's small job. The ledger now
withholds nothing for a file that cannot fit, and a late repack reads users' jobs into its own space.

## Not done

Above the sustained load the guarantee still takes every drive for minutes, so waits rise steeply instead of gradually.
A truncated tape is erased by a mount of its own, also when it has just been read.
