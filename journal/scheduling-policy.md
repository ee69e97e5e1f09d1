# The scheduling policy

## Problem

At load 5 of `lab_day.py`, writing alone needs 250 of the 400 drives, and the recalls need more than the rest. The policy
has to keep three waits within their gates, also serve 4 drives, and never let one user or a repack starve the others.

Figures are from `fta-bench simulate`, in seconds, for seeds 1/2/3, except in "Against the real cluster".

## Design

Fixed reservations per class and strict priorities were rejected on paper: the first idles drives or needs tuning per
site, and the second starves the lowest class. Instead every mount, running or not, is a demand with one number: wait /
target, capped by share / k for a claimant's k-th drive. The same number decides assignment and preemption.

## Where the drive time goes

Load 5, seed 1, 155,300 drive-seconds up to the last file:

| Write | Read | Idle (start and drain) | Unload | Rewind | Locate | Load | Flush | Waiting for jobs |
|---|---|---|---|---|---|---|---|---|
| 88,241 | 16,323 | 10,455 | 10,180 | 10,104 | 9,971 | 7,188 | 2,785 | 112 |

The largest loss is the 1,885 loads for reads, with their locates, rewinds and unloads: over a fifth of all time. Writes
load 475 tapes where 250 would do. Load 5.5 misses the gates (interactive p99 53/69/60) under every constant tried:
`ingest_wait_cycles` 1, `interactive_wait_cycles` 1.8 (best: 48/56/53), `write_horizon_cycles` 1.2, `bulk_share` 0.2,
`write_interrupt_priority` 0.4 and 0.9. More load needs fewer mounts, not another order.

## Each idea's own gain

Each row changes one thing. Rows marked * were measured when the idea was added, the others before the last change to repack.

| Idea | Trace and figure | Without | With |
|---|---|---|---|
| A recall interrupts the write mount of its tape * | load 5, campaign p99 | 205/195/205 | 77/81/75 |
| Favour loaded tapes | load 5, mounts | 2618/2529/2768 | 2394/2245/2439 |
| Keep a tenth of the drives empty | load 4, interactive p50 | 19/19/19 | 11/12/11 |
| Preemption | load 5, interactive p99 | 38/44/39 | 37/39/39 |
| Preemption | `saturating_campaign`, interactive p99 | 80/73/86 | 37/37/36 |
| A quantum of 0.5 cycles instead of 2 * | `saturating_campaign`, archive p99 | 53/46/53 | 26/24/26 |
| Small requests pass their tape's other jobs * | load 2 with deadline 600, interactive p99 | 52/57/42 | 35/31/34 |
| Stop appending to a tape with dead bytes * | the same, reclaim delay | 577/557/539 | 526/468/540 |
| The newest of equally small requests owns a job * | `greedy_user`, interactive p99 | 252/287/230 | 34/31/37 |
| Start further write mounts only from priority 0.3 | load 1, seed 1, write mounts started | 424 | 144 |
| Library costs | load 5, campaign p99 | 85/92/86 | 87/84/80 |
| Moving waiting recalls to an idle library | load 5, campaign p99 | 88/100/82 | 87/84/80 |

The last two are within the noise, because the libraries of these traces are alike. With a tape server killed, the two
together shorten the drain from 21/18/31 to 14/16/20. The threshold for further write mounts costs 3 to 4 s of archive
wait at load 1.

## Wrong guesses

- **Repack early, to be safe.** The first plan counted on 30% of the drives and started at 45% of the time left. It
  rewrote files onto long tapes that the next delete dirtied again, and missed the deadline (810/804/827 at load 2). Its
  buffer budget, a whole cycle of transfer per read within a quarter of the buffer, also left half of the drives idle.
  Starting at 70%, on the drives that users leave, with a quarter cycle within 35%, gave 539/504/574. These changed
  together; the start threshold alone matters little (0.55: 523/467/574; 0.85: 507/509/532).
- **Repack that is on schedule deserves a priority near 1.** It then set the level that analysts had to age past, and
  interactive p99 was 61/62/64. With 0.4 times the square of that ratio it was 52/57/42, before small requests could
  pass. The factor is now 0.3.
- **One quantum for all libraries.** Half a cycle is right for 20 drives. With 2 drives per library it nearly doubles the
  campaign's time (3045/2924/2430 against 1654/1531/1563) for an interactive p99 of 62/66/65 against 77/77/76.
- **The policy decides placement.** It does not: 40 datasets of 100 files need 292 read mounts under `adaptive` and 276
  under `cta`. Each write mount takes the oldest job whenever its own dataset has none queued, so a dataset reaches
  nearly every tape that is being written. Only the claim function can change that.

## Against the real cluster

A 60 s trace at load 1 loaded 593 tapes on the real cluster and 249 in the simulator, and the leader's metrics showed
975 write mounts against 68. The ingest rate estimate counted every byte recorded on a tape, so the bulk import before
the run looked like thousands of drives of ingest, and for a minute each new file got its own mount. Only bytes recorded
under an ingest mount count now. Since then the two agree (one run each, cluster in RAM, on a busy machine):

| Trace | | Archive p99 | Interactive p99 | Campaign p99 | Mounts |
|---|---|---|---|---|---|
| Load 1, 60 s | real | 20.4 | 19.9 | 42.2 | 248 |
| | simulated | 19.1 | 19.9 | 42.1 | 249 |
| Load 4, before that fix | real | 19.6 | 28.0 | 54.1 | 2180 |
| | simulated | 18.3 | 28.1 | 53.2 | 1744 |

Load 1 with a deadline of 600 took 603 s on the real cluster (simulated: 494), with half of the drives idle: repack sat
at its buffer share, because each rewrite waited over a cycle for a write mount. Sizing repack writes for a quarter cycle
alone gave 473/647/493 at load 1 (from 494/541/456) and 496/477/491 at load 2 (from 524/505/550). Also counting 1.6
instead of 1.2 times a tape's length, so that long tapes start sooner, gave 475/546/477 and 493/484/526, for half as many
mounts again at load 1. On the real cluster load 1 then took 498 s.

## Against the baselines

`cta` got a higher priority for small requests, and thresholds low enough for the archive gate. At load 4.5,
thresholds of 0.25, 0.5 and 0.8 cycles give archive p99 17, 21 and 26 (medians) and the same recall waits.
On `lab_day.py` it then equals `adaptive` in archive and interactive p99 at load 5, with a tenth fewer mounts. It misses
the campaign gate at loads 4 to 5, because recalls of new files wait for write mounts that never end. `fifo` sustains 4.5.
The large differences are under a saturating campaign or a greedy user; docs/scheduling.md has the table.

## Refused puts

`adaptive` was worse than `cta` in `drain_outage`: a recall's priority grows with its wait, and a factor of at most 3 on
ingest's target and share did not outweigh it. The factor now has a quadratic term above half fill.

| Largest factor | Refused puts of 6,000 | Interactive p99 |
|---|---|---|
| 3 | 38/216/256 | 211/178/194 |
| 13 (chosen) | 0/0/0 | 270/297/300 |
| 43 | 0/0/0 | 295/309/325 |
| `cta` | 0/1/0 | 372/384/382 |

It is no guarantee: a user with no drive still gets a turn. With ingest at 63% of 8 drives and a buffer of one minute of
ingest, refusals fell from 1,080 to 27 of 3,000, and not to zero.

Two early real runs, with faults and with the 600 s deadline, refused 4 to 35 puts. The suspects were the ledger's floors,
placement by stale reports, a dead node's share and repack's space. No later run has refused one, including those at 4.5
and 2 times that load. Those two runs were made while the machine's disk filled up, which is the likely cause, but that was
not reproduced. The simulator had its own floors (50/5/5% against the real 60/7/3%), and now reads the settings.

## Beyond load 5

Near saturation the interactive gate fails first, while archive waits have slack. `interactive_wait_cycles` 1.4 instead
of 2.2 moves that slack, and changes the other scenarios' interactive p99 by at most a few seconds or lowers it.

| Load 5.25 | Archive p99 | Interactive p99 | Campaign p99 |
|---|---|---|---|
| 2.2 cycles | 22/24/24 | 44/49/51 | 107/113/120 |
| 1.4 cycles (chosen) | 24/24/25 | 43/41/45 | 111/113/136 |
| 1.3, with `ingest_wait_cycles` 0.9 | 28/25/26 | 42/43/44 | 108/119/155 |

At 5.5 no trade passes. The one that meets the interactive gate (1.2 cycles, ingest 1.1, bulk 9) gives 28/32/33, 41/43/45
and 153/178/192. A `loaded_tape_factor` of 1.9 saves 2 to 5% of the mounts and improves no wait.

## Dataset placement

Tried in the simulator's claim only. "Wait" means that a mount whose dataset has no job takes another dataset's job only
once that job is 8 s old, and that a new mount prefers the dataset of its tape's last file.

| Claim rule | `placed_datasets`: read mounts | Campaign p99 | Load 5: interactive p99 | Campaign p99 |
|---|---|---|---|---|
| Current | 292/290/304 | 50/44/45 | 37/39/39 | 87/84/80 |
| `max_bypass_s` 14 instead of 8 | 291/295/307 | 45/42/44 | 37/38/40 | 87/88/88 |
| Wait, and linger 5 s | 246/224/247 | 68/77/74 | 40/43/43 | 102/102/103 |
| Wait, linger 9 s, never leave a dataset that has jobs | 180/200/181 | 78/75/75 | 42/42/43 | 99/101/100 |

None is used. The best saves a third of the mounts, short of the target of half, and it idles drives, which costs most of
the margin at load 5. A dataset on fewer tapes is also read by fewer drives, so its recall takes over half as long again.
The archive gate sets a floor: at load 5 the largest detector delivers an average dataset in 6 s, and writing its 330
drive-seconds within 30 s takes about 10 tapes.

### Several datasets per tape

The claim above remembered one dataset, so a mount that served two of them kept taking on a third. A job of a dataset
that is already on the tape costs nothing, so the tape should remember several. Read mounts in `placed_datasets`:

| Claim rule, each added to the row above | Read mounts | Archive p99 | Campaign p99 |
|---|---|---|---|
| Current | 292/290/309 | 15 | 48/50/44 |
| The mount remembers 4 datasets, and never waits | 271/277/294 | 15 | 48/52/47 |
| It takes on another only when that job is 8 s old (with 1 dataset: 209/195/209) | 155/152/150 | 19 | 69/82/74 |
| The tape remembers them between mounts | 138/133/141 | 19 | 76/80/74 |
| The wait is 0, 4 or 8 s for a dataset on 0, 1 or more mounted tapes | 117/114/113 | 18 | 84/85/89 |
| Adopted: 8 datasets, and waits only while a tenth of the drives are idle | 110/111/120 | 18 | 84/87/85 |
| `cta` with the current claim | 275/281/308 | 20 | 45/57/48 |
| `cta` claiming in arrival order, as its rule says | 284/285/302 | 20 | 35/34/34 |
| `cta` with 4 datasets per tape and no wait | 179/193/219 | 22 | 74/73/67 |

That is 39 to 40% of the baseline. A dataset on fewer tapes is read by fewer drives, so a lone recall takes longer.

- Waiting whatever the load raised campaign p99 at load 5.25 from 122 to 140 (mean of 4 seeds), hence the condition on
  idle drives. Some cost remains at load 5.5: 187 against 176 with a threshold of 30% idle (mean of 10).
- Letting a tape's own jobs pass others that are up to 8 s older, however old those are, cost 2 s of archive p99 at load 5
  and 28 s in `drain_outage`. The patch limits the oldest job's age instead.
- Choosing the copy with fewer tapes gains nothing: `placed_datasets` is unchanged, and load 5.25 has 1,850 to 1,870
  read loads against 1,869. The two copies are spread alike.

The first real run with it at load 5.25 (seed 40) had waits of 28.9, 45.2 and 133, which misses the interactive gate by
0.2 s, and it was held back. Ten simulated seeds per load show that the waiting is not the cause of such misses. Mean
archive, interactive and campaign p99, and the seeds that pass:

| Change from the adopted rule | Load 5.25 | Load 5, faults | Load 3, 600 s deadline | `placed_datasets` |
|---|---|---|---|---|
| None | 24.3, 42.0, 120; 9 | 28.7, 45.3, 113; 10 | 23.6, 43.4, 104; 6 | 110 |
| Never wait (`spare_drive_share` 1) | 24.1, 41.5, 114; 9 | 28.5, 44.5, 113; 10 | 23.3, 49.3, 111; 5 | 267 |
| Wait only above 30% idle | 24.0, 42.3, 119; 8 | 28.7, 45.8, 112; 10 | 23.1, 46.8, 109; 7 | 110 |
| `interactive_wait_cycles` 1.15 | 25.0, 40.7, 121; 9 | 27.9, 43.4, 115; 10 | 23.2, 43.8, 103; 6 | 110 |

So it is in the product, with the constants unchanged. Load 3 with the deadline is marginal with any of them.

## Drives that cannot be fed

`slow_network` offers 8 GB/s to 400 drives of 400 MB/s, and `--transfer-slowdown` divides their real rate. The scheduler
compares each recorded batch with the time that its mount spent writing or waiting for data. Archive p99, one seed:

| Slowdown | Nominal rate | Mounts by the observed rate | Claims by the mount's own rate | Both (chosen) |
|---|---|---|---|---|
| 2 | 12 | 8 | 9 | 6 |
| 4 | 25 | 14 | 17 | 7 |
| 8 | 51 | 26 | 33 | 9 |

The first guess was that the number of mounts was the whole problem. A claim of 3 nominal seconds is 24 s of work at an
eighth of the rate, which no other drive can take. Waits for the catalog do not count, since more mounts would add to them.

## Reading ahead in a hot dataset

`experiments/read-prefetch.patch`, in the simulator and on top of the placement patch: when its queue is empty, a read
mount reads the tape's other files of each dataset that has had N small requests. Load 5.5, mean of 5 seeds:

| N | Read loads | Drive-seconds of reads | Archive p99 | Interactive p99 | Campaign p99 |
|---|---|---|---|---|---|
| Off | 1,881 | 17,511 | 28.7 | 51.2 | 191 |
| 3 | 1,715 | 24,406 | 35.7 | 62.8 | 241 |
| 6 | 1,778 | 20,354 | 30.4 | 54.9 | 211 |
| 12 | 1,812 | 18,667 | 29.1 | 52.1 | 178 |
| 6, and preemptible | 1,872 | 18,280 | 29.3 | 51.7 | 175 |

It loses. A load with its locate, rewind and unload takes about 16 s, and each one saved costs 41 s of reading at N = 3,
28 s at 6 and 17 s at 12. The guess of "1.5 s against 20 s" forgot that most files read ahead are never requested.

## Load 5.5 again

One real seed missed only the interactive gate, but six simulated seeds average 28, 51 and 170, so the campaign gate
fails too. With the placement patch, 13 single changes of a constant and 10 combinations were tried. Those that help:

| Change, added to the row above; mean of 10 seeds | Archive p99 | Interactive p99 | Campaign p99 | Seeds that pass |
|---|---|---|---|---|
| None | 28.8 | 51.7 | 187 | 1 |
| `spare_drive_share` 0.3, `rate_window_cycles` 2 | 28.5 | 51.5 | 179 | 1 |
| `write_interrupt_priority` 0.8, `loaded_tape_factor` 1.2 | 28.0 | 49.0 | 175 | 1 |
| `interactive_wait_cycles` 1.15 | 28.1 | 46.5 | 177 | 2 |

No combination passes more than 2 seeds, and none saves over 4% of the mounts. The work takes about 154,000
drive-seconds, and the trace has 144,000, so every order leaves a backlog and only moves it between the gates. The last
row also passes 5 of 5 seeds at load 3 with the 600 s deadline, against 4 of 5; it has not run on the real cluster.

## A month at full size

The run was bound by the reclaim plan: over 65% of the samples of a late profile. It scanned 14,000 tapes and sorted the
7,000 dirty ones twice at every tick, with the deadline months away. Early in the run, the event queue (a tree with all
operations) and the sort of idle drives (a cost computed at each comparison) took 11% each. The placement patch
also plans every half cycle unless the deadline or scratch is short, filters before it sorts, computes the keys once,
and keeps only drive actions in a heap. These were changed together. A run then takes 9 to 11 CPU-minutes. On
another machine the earlier build took 14 for the 14-day deadline, and its 90-day run was stopped unfinished after 20, so
the gain is not measured like for like. docs/scheduling.md has the results; the earlier build's 14-day run had the same waits and 224,950 mounts. The 90-day reclaim delay equals that of
`small_month`, and the other two are within 3% of it.

## The last free space

`mixed_capacities` fills a pool whose remaining scratch tape is a tenth of the others' size. The rule "hold back one
scratch tape" is satisfied, no repack fits, and 12 of 20 seeds stall for good. A repair that writes to the spare has the
same effect, since ingest may then fill the rest of it. A way out without free space would have to drop a copy before
rewriting it, so the space must be reserved.

The policy now reserves bytes: what the running repacks need, plus the largest tape less the
capacity that they will free. Ingest gets no tape that would break this, and its mounts stop if it is broken. No seed of
20 stalls, and `churn` needs as many mounts as before. A second spare tape was tried too, and nearly doubled the mounts of
`churn` (12,951 against 6,995), because early repacks start at twice the spare count.

### More stalls, under faults

The checker then ran faults on pools of 12 tapes that were 56 to 75% live, and stalled them permanently in four ways.

| Stall | Cause | Fix |
|---|---|---|
| A repack never ends, with no damage (seed 416) | Its last files still lacked their other copy, so their rewrites were queued as ingest, which may not use the reserve | A job that replaces a copy is a repack job |
| A library returns with an old disk, and five tapes are lost, the reserve among them (seed 408) | A lost tape was reused only after its copies had been rewritten elsewhere | With no scratch tape in the pool, lost copies leave their tape first |
| The same, after that fix (seed 420) | The first fix deleted the segments, and with them their claim on the pool. A newly admitted repack and their rewrites then shared one tape | The segments stay, detached, and count as repack space |
| A drive corrupts five copies during a repack (seed 604) | Their rewrites, which free no tape, filled the repack's only target | A claim defers such a rewrite unless the running repacks still fit. No repack starts without a margin while a mount holds such claims |

A review of the detaching found two more defects. It could overwrite a copy that was only behind an unreadable label,
or whose other copy was on a disabled tape. And a detached copy with no source kept the one-tape margin in force, which
stopped every repack of the pool.

Queuing the repairs as ingest was considered, and not built. It would keep them off the reserve, but their replicas would
fill the buffer's repack space, which the repacks that they wait for need. A fifth stall, of a lost tape whose intact prefix
fits nowhere else, is in [lost-tapes.md](lost-tapes.md).

## Real runs before dataset placement

Archive, interactive and campaign p99 on 8-core VMs, one figure per seed. All but the first met the gates.

| Load | Archive | Interactive | Campaign | Reclaim delay |
|---|---|---|---|---|
| 5.5 | 29 | 47 | 148 | |
| 5.25 | 25/24/26 | 39/37/40 | 114/99/109 | |
| 5 | 23/22/26 | 34/35/38 | 82/76/82 | |
| 4.5; 4 | 20; 20 | 29; 29 | 51; 50 | |
| 5, faults | 27/26/27 | 43/42/36 | 94/93/83 | |
| 3, 600 s deadline | 24/22/25 | 36/34/34 | 99/88/100 | 456/492/593 |
| 2, 600 s deadline | 21/21/21 | 31/30/30 | 63/66/54 | 502/491/506 |

With placement, load 5.25 has about 2 s more interactive p99 and 8 s more campaign p99, on other seeds.
