# Soak on a nearly full library

`bench/soak.py` on an 8-core AMD EPYC VM: 8,000 live files of up to 200 kB on 80 tapes of 25 MB (80% live), with 21 writes,
21 deletes and 21 recalls a second for 30 minutes. The reclaim deadline is 300 s, and the lifetimes of idempotency keys,
stage requests and the delete log are 60 s. Two runs shared the VM for most of the time.

| Run | Commit | Seed | Outcome |
|---|---|---|---|
| 1 | d98937b | 1 | Failed: all tape writes stopped after 15 minutes |
| 2 | 5b9a20f, without the fix for run 1 | 2 | No stall, clean deep audit. Failed on index growth |
| 3 | 6946295 with the fix (6512c55) | 1 | No stall, no retried request, clean deep audit. Failed on index growth |

## The stall

In run 1 the bytes written to tape stopped at 16,878 MB, dead bytes rose from 460 to 742 MB, and then every PUT got 507
until the client's timeout of 120 s. The script deleted the cluster, so **the cause is inferred from the code, not observed**;
it now prints the status and the tapes on a failure. Repack admission counted the free space of tapes that ingest mounts
were filling, and ignored framing. Two repacks could then share room for one, so neither freed its tape. 6512c55 closes
those paths, each with a policy test. The old code stalled in one run of two, so one good run is weak evidence for the fix.
The simulator gives stronger evidence. With that commit's changes undone, `nearly_full` with `--tick-cycles 0.1 --set tapes=420
--set reclaim_deadline_s=1000` stalls on 11 of 20 seeds (2 more were stopped after 25 s), and with them on none. `churn`, which
imitates this soak, stalls on no seed of 20 with either logic. With `--tick-cycles 0.5 --transfer-slowdown 20 --set tapes=74
--set reclaim_deadline_s=60` it stalls on 6 of 6 without the fix, and on none with it.
A pool can still lose its last free space in another way; see [scheduling-policy.md](scheduling-policy.md#the-last-free-space).

## Growth

Peaks in each quarter of run 2:

| Metric | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Files written, with the fill | 17,465 | 26,841 | 36,496 | 45,952 |
| Dead MB | 355 | 395 | 399 | 410 |
| Oldest unreclaimed delete, s | 209 | 218 | 218 | 219 |
| Unarchived MB | 5 | 11 | 18 | 23 |
| Largest buffer node, MB | 78 | 86 | 95 | 89 |
| Largest tape server, MB | 25 | 27 | 27 | 29 |
| PostgreSQL primary, all backends, MB | 878 | 932 | 953 | 957 |
| Largest etcd, MB | 33 | 36 | 39 | 42 |
| Most descriptors of an `ftad` | 94 | 92 | 100 | 91 |
| Indexes of `entries`, `files`, `replicas` and `segments`, MB | 5.1 | 6.8 | 8.5 | 10.2 |

- **Those indexes did not level off.** They grew by 175 bytes for each file written, while their tables keep their size. Ids
  only increase, and a B-tree page is reused only when it is empty. The first limit, 10% plus 256 KiB on table and indexes
  together, would probably have passed this, so it was tightened, and the soak fails on it. `REINDEX TABLE CONCURRENTLY` returned the
  space under this load, with a clean audit. It is now automatic; see below.
- etcd's memory and the archive backlog stay within their limits, but were still rising at the end.
- A tape server's memory looked like a leak in the first ten minutes. It had about 40 anonymous mappings of up to 3 MB for 10
  to 15 threads, which fits malloc's arenas filling up.

Run 3 kept the same rate and grew the same indexes, from 5.4 to 10.3 MB. Its peaks by quarter were 364, 398, 395 and 378 MB
of dead bytes, 8, 25, 17 and 19 MB unarchived, and 81, 86, 88 and 87 MB for the largest buffer node. No delete waited over
221 s, and no `ftad` had over 95 descriptors. etcd (34 to 42 MB) and two tape servers (up to 31 MB) stayed within their
limits but were still rising, so 30 minutes do not prove that they level off.

## Rebuilding indexes

The leader now rebuilds an index at twice its estimated compact size. The estimate comes from the planner's statistics,
because `pgstatindex` reads the whole index. A lower factor would rebuild indexes whose pages are merely half full after
splits. An index's size is then a sawtooth, so the soak compares each index's last quarter with all earlier ones, and allows
32 KiB for each index where it allowed 64 KiB for a table. Both versions ran at once on a busy 32-core machine, with seed 4:

| Peak kB in each quarter | Without (b34f50a) | With (14e1def) |
|---|---|---|
| `entries_pkey` | 1,180 in the third, 1,491 in the last | 426, 434, 426, 418 |
| `files_pkey` | 1,130; 1,434 | 418, 426, 426, 418 |
| `replicas_pkey` | 967; 1,188 | 336, 352, 344, 336 |
| `segments_pkey` | 3,285; 4,170 | 1,065, 1,040, 1,065, 1,073 |
| Verdict | Failed on these four, and on one tape server's memory (23 to 28 MB) | Passed |

Two side effects came from PostgreSQL's behaviour, not from a failed run. `ON CONFLICT` with a named target does not cover
the index's copy during a rebuild, so `insert_entry` names none. An upgrade drops a trigger on `files`, and would queue all
writes behind a rebuild, so it cancels the rebuild first.

## The original criterion again, and 335a0c7

An independent review found the changed criterion weaker in two cases: an early peak masks later growth, and a table with
three indexes gets a larger allowance. The change was also unnecessary, because the four tables pass the original in the
samples of that run, so the original is back.

335a0c7 ran with seed 5 beside the fault campaign: 46,192 files written, no retried request, and a clean deep audit. It passed
the per-index criterion, and its samples pass the original for every table. By quarter, dead bytes peaked at 349, 382, 388
and 386 MB, and the indexes of `segments` at 1.94, 1.96, 1.97 and 1.97 MB. No delete waited over 218 s. The largest etcd, which now
compacts every minute, had 33, 36, 38 and 39 MB: within its limit, and rising more slowly, but not shown to be level.

## 3cab85f: the criterion fails on single samples

3cab85f ran for 30 minutes (seed 8), and 9769569 for 60 (seed 7), both beside other load. A 30-minute run of 9769569 was
stopped after 16 minutes, when the code changed. They wrote 46,336 and 83,912 files with no retried request, their deep
audits were clean, dead bytes peaked at 377 to 401 MB after the first quarter, and no delete waited over 219 s.
**Both runs failed the memory criterion,** which compares the peaks of the last two quarters:

| Process | Median in each quarter, MB | The three highest samples of the last |
|---|---|---|
| Seed 8: a standby's PostgreSQL | 17.3, 17.4, 17.4, 17.4 | 17.4, 17.4, 21.2 |
| Seed 8: a tape server | 20.4, 24.1, 25.5, 25.1 | 26.9, 27.2, 35.2 |
| Seed 7: a standby's PostgreSQL | 17.2, 17.2, 17.2, 17.2 | 17.2, 17.2, 21.5 |

Each failure is one sample, of 79 or 148, after which the value returns. A run of 25 minutes on 937620c (seed 9), which
passed, was traced every 0.13 s:

- A standby's spike is the supervisor's own status connection: 3 to 4 MB, in 0.7% of the readings, never in two in a row.
- A tape server's is 8 to 14 MB, mostly for one reading, while the five threads of a write mount's feed exist. That is the
  read-ahead of a backlog, which has a fixed bound.

Neither is a defect, so the criterion was wrong: whether a quarter's peak includes a burst was chance. The soak now takes
twenty readings a sample, with unchanged limits. The first replacement compared the median and the mean of the twenty highest
readings. An independent review resampled the trace with added growth, found that weaker for short events, and added the mean
of the five highest and the highest value that two consecutive readings reach. Runs that fail, of 500 for a tape server:

| Added growth, in multiples of the allowance | One reading | Median and top twenty | All four |
|---|---|---|---|
| None (whole cluster) | 42% | 0% | 4%; 10% on a shorter trace |
| Linear, 1.5 | 49% | 86% | 91% |
| Linear behind an earlier peak, 2 | 0% | 100% | 100% |
| In the last two minutes, 1.5 | 49% | 15% | 48% |
| For 2 s, 2 | 26% | 0% | 71% |
| Rare bursts, 2 | 26% | 2% | 50% |

Short events of 1.25 to 1.5 allowances are still caught up to 15 points less often than before, about the old rate of false
alarms for one process. `tests/bench/test_soak_criterion.py` holds the criterion to these shapes.

Seeds 10 (ce5113b) and 11 (6bda9f4) passed that criterion. **Seed 12 (0719083) failed it:** five readings of a standby's last
quarter had 3.4 to 4.1 MB more, and none of its third, with the same median in both. That is the size of the status
connection, although this run had no trace. A lasting connection would remove it, but a new one is what shows that the server
accepts connections. The first replacement subtracted new backends from each reading; a second review rejected it, since it
also hid larger and more frequent ones, and its run (seed 14) was stopped after two minutes. The review's own rule is in: the
mean of PostgreSQL's five highest readings may also reach the third quarter's median plus 4.5 MB. Seed 12's samples pass it.

Seed 13 (518ebe9) passed even without that rule, and seed 15 (728e2d0) passed with it. Both ran beside the fault campaign. So did
seeds 16 (c3d87c5), 17 (bbe69d4) and 18 (1a0cd4f), in which vacuum truncates no table; all three passed.

etcd does level off in the longer run: the three members' peaks in the last two quarters were 42.5 and 42.9, 38.2 and 38.1,
and 39.4 and 39.4 MB.

## Statistics that stay stale

`test_leader_rebuilds_a_sparse_index` timed out once, with no rebuild attempted. The likely cause was reproduced on a plain
server: an `ANALYZE` that overlaps a `DELETE` counts the rows as live, and then resets the counter that would trigger the next
one. The rebuild then waits for further changes to the table. The test now lets the first `ANALYZE` finish before it deletes.

## The last run before the first release

[`bench/soak.py`](../docs/benchmarks.md) passes on 1a0cd4f (seed 18, 30 minutes, data in RAM, beside fault campaigns and test suites). It
wrote 46,112 files, deleted 38,112 and recalled 38,080, on tapes that were 81% live, with no retried request and a clean deep audit.

| By quarter | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Dead MB, peak | 365 | 383 | 388 | 391 |
| Oldest unreclaimed delete, peak s (deadline 300) | 214 | 214 | 214 | 218 |
| `segments` with its indexes, peak MB | 3.22 | 3.23 | 3.22 | 3.21 |
| Largest buffer node, median MB | 55 | 56 | 57 | 55 |
| Largest tape server, median MB | 25 | 25 | 26 | 28 |
| PostgreSQL primary, median MB | 917 | 946 | 952 | 954 |
| Largest etcd, median MB | 34 | 36 | 39 | 39 |
| Most descriptors of a buffer node, sustained | 89 | 86 | 86 | 84 |

## Two runs after the upload pool

| | d16526f, seed 7000 | e783f23, seed 9001 |
|---|---|---|
| Machine | A VM of 4 cores | The shared 32 cores, beside a campaign, simulations and, in the last quarter, the test suite |
| Verdict | Passed | **Failed:** `sustained` of `tape-0`, 21.8 to 26.7 MB against a limit of 26.1 |
| That statistic of `tape-0` by quarter, MB | 23.9, 28.3, 26.2, 26.1 | 24.0, 24.5, 21.8, 26.7 |
| Median of `buffer-0`, MB | 31.1, 35.4, 37.8, 40.6 | 41.7, 47.1, 49.5, 54.0 |

The commits differ by one condition in the gateway, and have the same tape server. The failing value is below the passing run's second
quarter, the other three tape servers are level, and the criterion has 4 to 10% of false alarms. A backlog's read-ahead under the foreign load
would fit. None of that shows the cause, and the run was not repeated. The next one needs a machine of its own.

**All buffer nodes grew in both runs,** where an earlier run had 55, 56, 57 and 55 MB. The cache of stage statuses, which keeps finished
requests up to 64 MiB, would explain 3 MB a quarter. No heap profile was taken, so a leak is not excluded.

## The causes of both

All runs below used seed 9001 and shared 32 cores, with each other and with other work, at load averages of 70 to 310. Some ran
under heaptrack, and some with a preloaded thread that logged `mallinfo2` and the resident size four times a second.

### Buffer nodes

| Live heap of `buffer-0` in heaptrack, MB, at | 300 s | 600 s | 900 s | 1,200 s | 1,500 s | 1,800 s |
|---|---|---|---|---|---|---|
| Stage status cache, before | 1.4 | 3.0 | 4.5 | 6.2 | | |
| Everything else, before | 4.9 | 5.4 | 5.4 | 5.0 | | |
| Stage status cache, with an idle timeout of 600 s | 1.1 | 2.7 | 3.2 | 3.2 | 3.2 | 3.2 |

A poll reloads an entry of that age anyway, so this timeout adds no catalog work. A shorter one would, for clients that poll with
backoff or through many gateways. Allocations under `compute_hmac` rose from 44 to 52 kB in 25 minutes, which was not investigated.

### Tape servers

Nothing leaks: the median live heap was 3.2 to 3.7 MB in every quarter. Thread stacks took 0.4 to 0.9 MB, and the feed's buffers have the
size of their files. Two things varied:

- **Read-ahead.** The live heap reached 8 to 22 MB for moments. In the profiled peaks, over 90% of the excess was records from `SegmentEncoder`.
- **Free memory in malloc's arenas.** Each thread of a mount gets an arena, and 37 to 49 of them kept 12 to 18 MB resident. That moved
  by 5 MB for minutes at a time, with a constant live heap. The failed run had no trace, so which of the two it met is unknown.

| Tape servers after the fill, MB | Median resident | Peak resident | Peak live heap |
|---|---|---|---|
| Unchanged | 16 to 20 | 22 to 33 | 8 to 15 |
| `MALLOC_ARENA_MAX=1` | 6 to 13 | 13 to 18 | 6 to 12 |
| `malloc_trim` after each mount | 11 to 14 | 17 to 27 | 7 to 15 |
| A window for small files that grows from 2 MiB (first 12 minutes) | 14 to 20 | 17 to 24 | 5 to 7 |
| Trim and a fixed window of 2 MiB | 11 to 14 | 14 to 18 | 6 to 7 |
| The same with one arena | 5 to 6 | 8 to 10 | 6 to 7 |
| **Trim and the growing window (chosen)** | 11 to 15 | 15 to 21 | 6 to 7 |
| The same with `MALLOC_ARENA_MAX=8` | 7 | 11 to 12 | 6 to 7 |

The guess that the read-ahead is all waste was wrong. With a backlog of 6,000 files of 200 kB, drives waited for 4.6, 3.8 and 3.4% of their
time, with a fixed window of 2 MiB for 11, 11 and 21%, and with 4 MiB for 10, 8 and 25%. So the window grows, and no longer limits a mount
that has written 1 GB. **It lowers the peaks of short mounts, which are all that the soak's 25 MB tapes allow, and not a server's bound.**

| Backlog in RAM, alternating runs at loads falling from 250 to 80 | Before: % of 400 MB/s | After | Before: % waiting | After |
|---|---|---|---|---|
| 6,000 files of 200 kB | 44, 50, 47, 92 | 40, 37, 60, 91 | 4.0, 5.1, 8.2, 5.6 | 5.3, 7.7, 7.2, 3.3 |
| 200 of 10 MB | 58, 58, 94, 98 | 63, 66, 96, 98 | 2.3, 3.6, 2.0, 1.3 | 4.4, 6.0, 2.5, 1.2 |
| 2 of 1 GB | 56, 50, 73, 96 | 57, 67, 78, 98 | 2.2, 1.5, 1.7, 1.6 | 2.9, 2.8, 1.6, 1.1 |

A trim took 0.3 ms at the median and 4 ms at p99. With 50 drives a process (`lab_day.py --load 4 --duration-s 120 --seed 811`, which met its
gates), it took 1.3 and 16 ms.

7ba1767 and 8f7dd00, which also differ in the catalog and the gateway, then alternated on an idle 32-core AMD EPYC VM without a warm-up:
`catalog_load.py --parent-directory /dev/shm --duration-s 10 puts`, then `data_path.py --scenarios drives`.

| Three runs | 7ba1767 | 8f7dd00, with window and trim |
|---|---|---|
| Writes of 1 GB files, % of 400 MB/s | 98.8, 98.6, 98.4 | 98.1, 98.6, 98.5 |
| Writes of 10 MB files | 98.3, 98.7, 97.9 | 98.8, 98.2, 98.7 |
| Reads of 1 GB files | 98.2, 98.3, 98.4 | 98.0, 98.2, 98.4 |
| Reads of 10 MB files | 97.2, 97.2, 97.5 | 97.4, 97.1, 96.9 |
| PUTs of 100 bytes a second, as a burst | 17,590, 17,198, 16,366 | 18,557, 16,579, 17,839 |
| Tape copies a second meanwhile | 14,457, 14,441, 13,317 | 14,541, 14,295, 13,635 |
| PUT p99; slowest PUT, ms | 113, 118, 135; 639, 493, 533 | 113, 126, 120; 693, 566, 627 |

The rates show no cost, and the ranges overlap in every row. The slowest PUT is 55 to 94 ms higher in each pair, and one read is below the
target of 97%. These runs have no files of 200 kB.

### Runs

| Code | Instrument | Minutes | Verdict |
|---|---|---|---|
| 7ba1767 | | 30 | **Failed:** the median memory of `catalog-0`'s PostgreSQL, 459 to 525 MB |
| 7ba1767 | `mallinfo2` | 30 | Passed |
| 7ba1767 | heaptrack | 20 | **Failed:** the memory of `tape-2` (median 20.9 to 25.6 MB) and of that PostgreSQL; the table and indexes of `uploads` |
| Idle timeout and window | | 30 | **Failed:** the memory of `tape-1` (`sustained` 17.9 to 25.1 MB) |
| The same | None; heaptrack | 30 | Both passed |
| The same | `mallinfo2` | 30 | **Failed:** PostgreSQL's descriptors on `catalog-1` and `catalog-2`, and its memory `burst` on `catalog-1` |
| The same with the trim behind a temporary switch | `mallinfo2` | 30 | Passed |
| Idle timeout, window and trim, as committed | None, twice; `mallinfo2` | 30 | All three passed |
| The same with `MALLOC_ARENA_MAX=8` | `mallinfo2` | 15 | Passed, but is shorter than a valid run |
| One arena; trim; trim and fixed window; those with one arena; idle timeout and window | `mallinfo2` | 11 to 15 | Five runs, stopped to free the machine |

Every completed run had a clean deep audit. Quarters have equal numbers of samples, and sampling slowed with the load, so they differed in length.

### What remains

- **A buffer node's resident memory steps up once, by about 10 MB,** with a constant live heap. The one node that had not stepped yet had a dynamic
  trim threshold of 632 KiB in glibc, and the 20 others 768 KiB; each has 80 to 100 arenas. The allocation that raises it was not identified.
  A step in the last quarter would fail the soak.
- **A tape server's steps up by 2 to 3 MB.** Those with 47 or 48 arenas had 12.5 to 15.7 MB, and those with 37 to 40 had 11.1 to 13.5. In one
  passing run, `sustained` rose from 13.6 to 17.2 MB between the second and third quarters, which a quarter later would have failed.
- With eight arenas, the one short run had neither step, and its buffer nodes took 20 MB instead of 52. That limit was not adopted, because
  transfers of large files allocate each range, and their speed with shared arenas was not measured.
- The failures of PostgreSQL's metrics were not investigated.
