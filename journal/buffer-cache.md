# The buffer as a cache, and prefetch

## Problem

At load 5.5 of `lab_day.py`, about 5,000 loads for reads take a fifth of the drive time, and analysts ask for the same
datasets again and again. The buffer evicted in one least-recently-used order, so new files displaced everything else
within about two minutes. An [earlier prefetch](scheduling-policy.md#reading-ahead-in-a-hot-dataset) lost: it used that
order, and counted requests per dataset instead of per file.

[steady-state-load.md](steady-state-load.md) has the gain of each part: the popular segment saves 244 loads, and
prefetch 396 more. Figures below are simulated means over seeds 1 to 4 or more, with the constants of their time.

## Eviction

Strict ranks would leave new files no cache at all, although many sites read them soon. So each segment has a share, and
uses whatever the others leave. Load 5.6, with a weight of 0.75 for popular files:

| Weight of new files | Of other staged files | Loads for reads | Campaign p99 |
|---|---|---|---|
| 0.01 | 0.1 | 4,510 | 223 |
| 0.08 (about the choice) | 0.1 | 4,534 | 225 |
| 0.5 | 0.1 | 4,694 | 244 |
| 0.08 | 0.01 | 4,540 | 237 |
| 0.08 | 0.5 | 4,660 | 227 |

## What counts as a request

- Counting only requests of up to 16 files changed nothing (campaign p99 226 against 225). So all count, and there is no cliff.
- The user of `greedy_user` sends one request per file at once, which made most datasets look popular: 3,600 files were
  prefetched, and its p99 rose from 873 to 1,046. Requests within 0.06 cycles now count as one, which leaves 680 and 897.
  A limit of 0.3 cycles slowed the learning of the hot datasets, and cost about 4 s of campaign p99 at load 5.5.
- The record is a table of 65,536 slots, written under a lock that is only tried. It needs no expiry, and a stage request
  never waits for it. A collision or a lost update loses only a hint.

## How much to prefetch

Load 5.6, by the horizon in which a prefetch must repay its time while urgent work waits:

| Horizon, cycles | Prefetched files | Loads for reads | Campaign p99 |
|---|---|---|---|
| 5 | 1,188 | 4,725 | 237 |
| 10 | 1,766 | 4,672 | 235 |
| 20 | 3,364 | 4,534 | 225 |
| 40 | 6,825 | 4,378 | 235 |
| 80 | 10,661 | 4,202 | 261 |

The optimum is flat, and at load 5.5 horizons of 10 and 16 are equal. Prefetching after a dataset's first request loses (252).
Reading files on the way to a requested one is the cheapest, but delays it: limits of 1.5 and 2 cycles on that wait give an
interactive p99 of 28 and 35 at load 5.25, while 2.1 instead of 1.6 saves 35 loads at 5.5.

Popularity that moves on is mispredicted. In `recent_reads` tape reads are 8% above those of `cta`, and with uniformly random
requests in an idle library (`mixed_sizes`) they double, from 1% to 2% of the drive time.
