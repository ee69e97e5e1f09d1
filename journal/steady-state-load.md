# The load that 400 drives sustain for 1,080 s

## Problem

Runs of 360 s hid a backlog in their final drain. Over 1,080 s the policy of [scheduling-policy.md](scheduling-policy.md)
met the gates for 8 of 8 simulated seeds at load 5, for 1 at 5.25 and for none at 5.5. No drive is idle at these loads, so
the gain had to come from work that is not done. The target was 5.75. The result is 5.5.

Figures are simulated means in seconds, unless they are marked as real. Constants were chosen on seeds 1 to 16. "Before"
is the previous policy at the default tick; the other rows use `--tick-cycles 0.006`, or 0.01 during the search.

## Each change's own gain

Load 5.5, seeds 101 to 108. Each row but the first two removes one change.

| | Archive p99 | Interactive p50 | p99 | Campaign p99 | Loads for reads | for writes | Flush, drive-s | Seeds that pass |
|---|---|---|---|---|---|---|---|---|
| Before | 31.1 | 38.2 | 60.9 | 421 | 5,158 | 639 | 8,700 | 0 |
| All changes | 29.1 | 20.5 | 38.1 | 125 | 4,277 | 501 | 5,100 | 8 |
| No late binding | 29.1 | 26.2 | 43.8 | 124 | 4,303 | 686 | 5,000 | 4 |
| No batches | 28.8 | 29.6 | 43.7 | 155 | 4,436 | 433 | 8,700 | 1 |
| No [prefetch](buffer-cache.md) | 30.9 | 25.2 | 45.1 | 154 | 4,673 | 514 | 5,900 | 3 |
| No prefetch and no popular segment | 31.3 | 31.4 | 47.5 | 180 | 4,917 | 509 | 6,800 | 0 |
| No common order for the libraries | 29.1 | 20.9 | 42.3 | 127 | 4,322 | 505 | 5,100 | 7 |
| The previous targets, shares and factors | 31.0 | 16.3 | 33.0 | 179 | 4,376 | 609 | 5,500 | 0 |

The last row was a surprise, because the order of mounts had seemed exhausted. The campaign p99 is set by the first 300 s,
while the cache is cold, and the other two classes can absorb part of that peak. Each target is now near its class's
limit, and the priorities of analysts and ingest rise faster beyond it. These constants are fitted to the lab's limits on
waits, so another site may prefer others.

## What it costs

| p50/p99, seeds 101 to 108 | Archive: before | now | Interactive: before | now | Campaign: before | now |
|---|---|---|---|---|---|---|
| Load 1 | 11.9/19.5 | 11.0/19.2 | 9.1/19.8 | 9.4/18.8 | 19.9/69.4 | 19.9/73.4 |
| Load 2 | 12.9/19.5 | 12.4/19.3 | 9.6/22.5 | 10.0/19.7 | 18.1/49.7 | 17.7/45.7 |
| Load 5.25 | 18.7/25.8 | 27.8/29.0 | 29.8/47.2 | 15.1/33.4 | 90.5/165 | 32.4/83.3 |

With batches nearly every file waits for the whole archive deadline. So a library with spare drives writes none, and the
low loads lose at most 6% in any figure.

## Where the drive time goes

Thousands of drive-seconds. The 1,080 s have 432, and the rest falls into the drain.

| | Write and flush | Read | Load, locate, rewind, unload | Sum | Seeds that pass |
|---|---|---|---|---|---|
| Load 5.5 | 284.0 | 56.2 | 86.5 | 426.7 | 8 of 8 |
| Load 5.75 | 296.1 | 52.9 | 87.9 | 436.9 | 0; p99 waits of 34, 48 and 204 |
| The bound at 5.75 without prefetch, 2 seeds | 290.9 | 36.7 | 77.3 | 404.8 | |

Load 5.6 passes for 6 of 8 seeds. The bound assumes an unlimited cache. Half of the distance to it is reading, mostly of the
new files that campaigns request at least 150 s after their write, when they have left the buffer. With a buffer 14 times
as large, 7 of 8 seeds pass at 5.75. Keeping the oldest new files would get part of that, but only because the generator
requests the oldest datasets first, so it was not built.

## What failed, and wrong guesses

- **Balancing the libraries only when a recall is queued.** The choice is 100 s old when it matters. Moving the most urgent
  waiting tape to the other library cut the campaign p99 from 157 to 145 with the constants of that time.
- **Reading small requests first on every sweep of over one cycle** added locates on the short tapes: 145 against 138
  without it, with the same interactive p99. The threshold is now 2.5 cycles.
- **A head start for analysts,** which approximates least slack first: an initial priority of 0, 0.3 and 0.6 gave campaign
  p99 143, 145 and 149, and interactive p99 37 each time.
- **Steadier write mounts.** Horizons of 1.5 and 3 cycles were to save loads. At load 5.6 they took 752 and 921 against 638.
- **Delaying writes further,** so that more deleted files are skipped: a target of 1.5 cycles instead of 1 saved 700
  drive-seconds of writing, and added 1,400 of flushes.
- **Batches whatever the buffer.** `tiny_buffer` then refused 273 puts instead of 7. They now need buffer space for the deadline.
- **Classes by the files outstanding alone.** The user of `greedy_user` counted as mostly interactive, and the analysts' median
  rose from 21 to 30. Counting the user's tapes per drive too, and [a burst as one request](buffer-cache.md), gave 14.

## Other traces

[docs/scheduling.md](../docs/scheduling.md#other-traces) has the table. The weaknesses that were reported, before and now,
for seeds 101 to 106:

| Scenario | Figure | Before | Now | `cta` |
|---|---|---|---|---|
| `requests_of_10`, `requests_of_11` | Interactive p99 | 49, 73 | 41, 42 | 92, 859 |
| `library_12` | Interactive p50; makespan | 24; 1,199 | 20; 1,101 | 38; 1,095 |
| `library_40` | The same | 24; 1,050 | 16; 1,014 | 32; 1,065 |
| `heavy_ingest` | Interactive p50; refused puts | 186; 4,656 | 47; 5,718 | 124; 5,413 |
| `full_buffer` | Interactive p99; refused puts | 373; 1,533 | 76; 2,010 | 326; 2,386 |

The last two come from the eighth of the drives that overdue small requests may hold; a twelfth gave a median of 115. No
scenario reproduced the 40% more tape reads that were reported for a small buffer.

Where a baseline is still better, the difference buys this:

- `fifo` has a makespan up to 8% shorter during a large campaign, because it never interrupts it. Its analysts then wait
  260 to 470 s at the median, against 15 to 29, and it refuses hundreds or thousands more puts.
- `cta` ends `library_12` and `requests_of_11` under 1% sooner, with twice and twenty times the interactive p99.
- `placed_datasets` ends 0.9% later than under `fifo`, because a dataset on few tapes is read by few drives.
- In `few_drives` the median of `fifo` is 22.1 against 22.7, and its p99 830 against 69.

## The simulator against the catalog

The claim size, the flush rule, the prefetch plan and the choice of a cache segment are now shared functions. The choice of
jobs and of a copy stay in SQL, where they run under row locks, so a test gives both implementations the same generated
steps. The simulator differed in two ways: its claim stopped after one dataset, and it wrote a claim's datasets in the
order in which they were chosen instead of by age.
