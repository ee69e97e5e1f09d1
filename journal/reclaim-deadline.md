# Keeping the reclaim deadline

## Problem

P3 bounds the time from a delete to the reclaim of its tape space. The only benchmark with a short deadline lasted 360 s,
so every deadline fell after the users had left. With `--duration-s 900` at load 3, a real cluster took 1,018 s of 600.

Figures are simulated (`--tick-cycles 0.015`), for `lab_day.py --reclaim-deadline-s 600`, seed 1, in seconds. "Long" is
`--duration-s 1080` (900 at load 3), and "short" is 360. Waits are archive/interactive/campaign p99.

| Cause | Evidence | Fix |
|---|---|---|
| Repack's priority was at most 2.7, and those of users grow with their waits | Long, loads 3 and 5: 944 and 1,529 | A guarantee above all users' work |
| Delayed ingest fills the buffer, and leaves repack its 3% floor | By calculation: space for about 50 of 200 reads at load 5 | The leader reserves buffer space |
| Up to 368 reads started, filled the buffer, and were replaced by 400 writes, every 90 s | Long, load 1: 745, with 10,115 mounts | Limits on concurrent reads and rewrites |
| A file was read from its cheapest copy, at the priority of that tape's later deadline | From the code | Read the copy with the earliest deadline |
| Two repairs left the spare tape too short for any repack | System test: never reclaimed | A repair leaves the space for one repack |
| A refused file kept its claim for 15 s on the nodes that did not store it | Real, 8 MB nodes: 16 of 87 files moved in 72 s. Now the repacks take about 17 s | A repack claim lasts 0.4 s |
| A file has one recall job, which can belong to a user who is blocked by its pins | System test: not reclaimed | Such a tape is read into repack space |

## Options for the guarantee

| Rule, each added to the row above | Long: load 1 | Load 3 | Load 5 | Short, load 3: waits |
|---|---|---|---|---|
| Released policy | 745 | 944 | 1,529 | 21/33/78 |
| 1.2 times the constant number of drives that meets every deadline | 524 | 464 | 487 | 281/397/435, 3,787 puts refused |
| Instead, none until reclaim needs 60% of all drive time, and all at 100% | 540 | 537 | 563 | 21/35/93 |
| Limit the concurrent reads and rewrites (load 1: 7,568 to 3,328 mounts) | 483 | 551 | 576 | 21/36/77 |
| Count the rewrite queue in a tape's latency; from 50% to 90% | 490 | 513 | 540 | 21/34/83 |
| Half as long tapes, a latest start at 55%, and earlier critical tapes | 472 | 502 | 540 | 22/32/82 |
| From 50% to 75% (chosen) | 482 | 496 | 528 | 22/32/82 |

The last step is a real trade-off, because the short trace is much like the start of the long one, and no policy knows
that the users will leave. Of seven short traces at load 3, four met the wait gates before, three with 90% and two with
75%. With half of the drives, four long traces at loads 1 to 3 took 574 to 665 with 90%, 562 to 670 with 75%, and 469 to
626 with reclaim always first. So a burst of deletes can still find a backlog that a reclaim-first policy would not have.

Half as long tapes alone cut the waits of the long trace at load 2 from 129/307/439 to 43/71/195 (measured at 0.4 instead
of 0.7): a delete dirties less live data. Under overload most of the work is this amplification.

The real cluster then took 495 s on the trace that had taken 1,018 s (one run). In `month` with a 14-day deadline, the delay
is unchanged at 11.4 days, but interactive p99 rose from 387 to 2,824 s. `small_month` with 7 days took 7.1 days instead
of 8.4 (measured with 90%), and refused 89,146 puts.

## Wrong guesses

- **Priority is enough.** One run took 672 with a tape of six files. Its rewrites waited in the pool's queue behind those
  of later deadlines, and its guarantee was sized for six files.
- **More drives make a repack faster.** At load 1 the buffer is the limit, and more reads only add mounts.
- **The small buffer needs an earlier start.** It started at 24 s of 90 and still missed, because of the stale claims.
- **The usable drives are the capacity.** An outage of 95% of the drives for hours then looks like a miss of a 90-day
  deadline, and reclaim takes the rest. Failed drives now leave the plan gradually; the alarm uses the usable ones.

## Not done

A pool that is already without space for any repack needs a tape: freeing one through the buffer would leave files with
fewer copies than required. It ends in the alarm.

[repack-cost.md](repack-cost.md) continues this entry: it replaces several of these constants, and fixes the stall of a
full pool whose deferred repairs fill the repack space.
