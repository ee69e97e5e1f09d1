# The baseline against the later code

Question: did the speed work change the main job? `baseline` (f3846de) and 6512c55 ran alternately on an otherwise idle
32-core AMD EPYC machine, with no warm-up:

```sh
bench/lab_day.py --load 5 --duration-s 80 --seed 71 > day.jsonl
build/release/bin/fta-bench replay day.jsonl --dir /tmp/fta-day --report day.json --skip-reclaim
```

Besides the scaling of `lab_day.py`, the trace lasts 80 s instead of 360 s. The buffer holds 100 s of ingest, so these runs
do not show that load 5 is sustained, and they leave out the repack of 1.4 GB of dead bytes.

Every run met the gates, with no violation, no refused put and no unfinished operation. Times are in seconds. CPU and
wall time include the start, the preload and the checks.

| Run | Commit | Interactive p50 | Interactive p99 | Campaign p99 | Archive p99 | Put p99 | Delete max | Mounts | Makespan | CPU | Wall |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | baseline | 12.4 | 30.0 | 51.4 | 21.1 | 0.047 | 0.238 | 891 | 123.8 | 671 | 175.1 |
| 2 | 6512c55 | 12.8 | 30.1 | 53.9 | 21.2 | 0.025 | 0.189 | 903 | 125.6 | 673 | 182.8 |
| 3 | baseline | 12.8 | 31.8 | 54.0 | 21.3 | 0.022 | 0.199 | 896 | 124.1 | 632 | 177.0 |
| 4 | 6512c55 | 13.1 | 31.0 | 51.8 | 21.2 | 0.024 | 0.187 | 902 | 122.0 | 634 | 172.6 |
| 5 | baseline | 12.7 | 30.0 | 51.5 | 21.3 | 0.020 | 0.185 | 897 | 121.1 | 625 | 175.8 |
| 6 | 6512c55 | 13.0 | 30.7 | 53.2 | 21.3 | 0.024 | 0.197 | 895 | 121.8 | 652 | 173.4 |

There is no gain on this job. The median interactive p99 is 30.0 s for the baseline and 30.7 s afterwards, inside the
baseline's range, like the other p99 figures, the makespan and the CPU time. The interactive p50 is 0.2 s worse and there
are 6 more mounts, both slightly outside that range. The simulated drives set these waits: waiting for the catalog took 18
to 21 of about 50,000 drive-seconds in each run. Commits after 6512c55 are not covered.

## 335a0c7, at 180 s

`bench/lab_day.py --load 5.25 --duration-s 180`, with no warm-up. Each of three 8-core AMD EPYC VMs ran two seeds, and
alternated the versions; the rows are in the order run. Every run met the gates, with no violation, no refused put and no
unfinished operation, and left 1.2 to 1.5 GB of dead bytes.

| VM | Seed | Commit | Interactive p50 | Interactive p99 | Campaign p99 | Archive p99 | Put p99 | Mounts | Makespan |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 81 | baseline | 21.9 | 36.2 | 84.1 | 22.0 | 0.10 | 1,449 | 241.8 |
| 1 | 81 | 335a0c7 | 20.4 | 35.9 | 87.1 | 22.1 | 0.04 | 1,451 | 244.6 |
| 1 | 84 | baseline | 22.1 | 35.9 | 85.9 | 22.2 | 0.07 | 1,382 | 227.5 |
| 1 | 84 | 335a0c7 | 20.8 | 37.7 | 87.8 | 23.0 | 0.08 | 1,409 | 224.0 |
| 2 | 82 | 335a0c7 | 22.0 | 37.1 | 86.6 | 22.6 | 0.15 | 1,388 | 237.8 |
| 2 | 82 | baseline | 22.8 | 36.1 | 83.3 | 22.1 | 0.18 | 1,352 | 230.8 |
| 2 | 85 | 335a0c7 | 22.5 | 37.1 | 97.2 | 22.8 | 0.18 | 1,441 | 241.5 |
| 2 | 85 | baseline | 24.4 | 38.8 | 96.6 | 22.7 | 0.14 | 1,420 | 236.4 |
| 3 | 83 | baseline | 22.9 | 37.6 | 91.6 | 22.1 | 0.11 | 1,436 | 234.5 |
| 3 | 83 | 335a0c7 | 21.5 | 35.7 | 98.9 | 23.2 | 0.14 | 1,484 | 232.1 |
| 3 | 86 | baseline | 22.7 | 37.3 | 88.4 | 22.8 | 0.12 | 1,332 | 223.6 |
| 3 | 86 | 335a0c7 | 21.1 | 36.6 | 91.1 | 22.8 | 0.15 | 1,341 | 225.7 |

There is again no overall gain. In all six pairs the interactive p50 is lower, by 0.8 to 1.9 s, and the campaign p99 is
higher, by 0.6 to 7.3 s, with 2 to 48 more mounts. The interactive p99 has no consistent direction.

## 67d1877, with dataset placement

The same trace options with `--skip-reclaim`, on one otherwise idle 32-core AMD EPYC VM; the rows are in the order run.
Every run met the gates, with no violation, no refused put and no unfinished operation, and left 1.4 to 1.5 GB of dead bytes.
The host withheld 187 CPU-seconds in the third run and 51 in the second.

| Seed | Commit | Interactive p50 | Interactive p99 | Campaign p99 | Archive p99 | Put p99 | Mounts | Makespan | CPU |
|---|---|---|---|---|---|---|---|---|---|
| 94 | baseline | 22.0 | 36.9 | 87.3 | 22.1 | 0.04 | 1,396 | 243.1 | 1,313 |
| 94 | 67d1877 | 21.3 | 37.6 | 93.1 | 22.5 | 0.04 | 1,427 | 246.8 | 1,309 |
| 95 | baseline | 20.5 | 36.4 | 76.4 | 22.1 | 0.05 | 1,315 | 220.9 | 1,308 |
| 95 | 67d1877 | 19.8 | 35.9 | 80.0 | 22.1 | 0.02 | 1,319 | 219.0 | 1,192 |
| 96 | baseline | 23.3 | 38.6 | 91.7 | 23.0 | 0.02 | 1,420 | 233.9 | 1,315 |
| 96 | 67d1877 | 21.3 | 37.5 | 101.0 | 24.0 | 0.02 | 1,446 | 234.9 | 1,199 |

The waits show no overall gain: the interactive p50 is 0.7 to 2.0 s lower, and the campaign p99 3.6 to 9.3 s higher. CPU
time is 9% lower in two of the three pairs.

## 0719083, after the reviews' fixes

The same method, and again every run met the gates with no violation, refused put or unfinished operation. 1.2 to 1.5 GB of
dead bytes remained. The host withheld 118, 119 and 227 CPU-seconds in the second, fifth and sixth runs.

| Seed | Commit | Interactive p50 | Interactive p99 | Campaign p99 | Archive p99 | Put p99 | Mounts | Makespan | CPU |
|---|---|---|---|---|---|---|---|---|---|
| 97 | baseline | 21.8 | 38.4 | 89.4 | 22.4 | 0.03 | 1,411 | 233.2 | 1,204 |
| 97 | 0719083 | 21.2 | 36.0 | 101.5 | 22.7 | 0.04 | 1,441 | 250.8 | 1,306 |
| 98 | baseline | 23.2 | 37.3 | 88.6 | 22.8 | 0.02 | 1,476 | 237.6 | 1,171 |
| 98 | 0719083 | 22.3 | 36.3 | 94.2 | 22.9 | 0.02 | 1,456 | 241.7 | 1,203 |
| 99 | baseline | 22.4 | 37.7 | 87.4 | 22.0 | 0.03 | 1,347 | 233.0 | 1,372 |
| 99 | 0719083 | 21.6 | 36.5 | 89.6 | 22.7 | 0.05 | 1,356 | 228.0 | 1,488 |

The interactive p99 is 1.0 to 2.4 s lower, and the campaign p99 2.2 to 12.1 s higher. The 9% less CPU time of 67d1877 did
not recur: it is 3 to 8% more, in part on a contended host.

## 518ebe9

The same method, on a host that withheld under 4 CPU-seconds a run. Every run met the gates with no violation, refused put or
unfinished operation, and left 1.3 to 1.5 GB of dead bytes.

| Seed | Commit | Interactive p50 | Interactive p99 | Campaign p99 | Archive p99 | Put p99 | Mounts | Makespan | CPU |
|---|---|---|---|---|---|---|---|---|---|
| 100 | baseline | 22.3 | 37.1 | 88.5 | 22.0 | 0.05 | 1,354 | 233.7 | 1,289 |
| 100 | 518ebe9 | 20.9 | 36.7 | 94.7 | 22.7 | 0.02 | 1,387 | 233.6 | 1,246 |
| 101 | baseline | 22.2 | 35.8 | 85.0 | 22.3 | 0.02 | 1,458 | 239.3 | 1,232 |
| 101 | 518ebe9 | 20.6 | 35.9 | 84.1 | 23.0 | 0.02 | 1,489 | 237.8 | 1,244 |
| 102 | baseline | 20.8 | 34.0 | 74.0 | 21.8 | 0.02 | 1,388 | 230.7 | 1,263 |
| 102 | 518ebe9 | 20.3 | 36.4 | 76.8 | 22.4 | 0.02 | 1,419 | 231.2 | 1,217 |

The lower interactive p99 of 0719083 did not recur. Only the interactive p50 is consistently lower.

## 728e2d0

The same method. Every run met the gates with no violation, refused put or unfinished operation, and left 1.2 to 1.4 GB of
dead bytes. The host withheld 342 and 56 CPU-seconds in the first two runs.

| Seed | Commit | Interactive p50 | Interactive p99 | Campaign p99 | Archive p99 | Put p99 | Mounts | Makespan | CPU |
|---|---|---|---|---|---|---|---|---|---|
| 103 | baseline | 21.5 | 37.6 | 82.8 | 22.3 | 0.20 | 1,414 | 233.7 | 1,392 |
| 103 | 728e2d0 | 21.0 | 35.7 | 90.5 | 22.6 | 0.03 | 1,411 | 233.9 | 1,234 |
| 104 | baseline | 21.4 | 34.7 | 83.0 | 22.1 | 0.02 | 1,397 | 235.9 | 1,230 |
| 104 | 728e2d0 | 20.3 | 33.9 | 84.9 | 22.6 | 0.02 | 1,384 | 228.2 | 1,212 |
| 105 | baseline | 21.3 | 36.7 | 79.9 | 22.1 | 0.02 | 1,357 | 222.7 | 1,202 |
| 105 | 728e2d0 | 20.1 | 34.8 | 85.2 | 22.5 | 0.02 | 1,389 | 229.3 | 1,204 |

There is no overall gain. The interactive p99 is 0.8 to 1.9 s lower and the campaign p99 1.9 to 7.7 s higher, as in most of
the six pairs before.

## bbe69d4

The same method. Every run met the gates with no violation, refused put or unfinished operation, and left 1.2 to 1.3 GB of
dead bytes. In the order run, the host withheld 2, 1, 14, 1,795, 156 and 28 CPU-seconds.

| Seed | Commit | Interactive p50 | Interactive p99 | Campaign p99 | Archive p99 | Put p99 | Mounts | Makespan | CPU |
|---|---|---|---|---|---|---|---|---|---|
| 106 | baseline | 22.8 | 39.8 | 100.1 | 23.6 | 0.05 | 1,403 | 234.1 | 1,300 |
| 106 | bbe69d4 | 22.0 | 38.1 | 105.3 | 24.6 | 0.02 | 1,429 | 239.1 | 1,268 |
| 107 | baseline | 22.9 | 37.6 | 85.6 | 21.9 | 0.02 | 1,321 | 240.5 | 1,243 |
| 107 | bbe69d4 | 21.6 | 37.5 | 93.2 | 22.7 | 0.44 | 1,358 | 237.7 | 1,422 |
| 108 | baseline | 23.0 | 36.9 | 91.2 | 22.6 | 0.04 | 1,409 | 235.7 | 1,373 |
| 108 | bbe69d4 | 21.5 | 36.2 | 93.9 | 23.0 | 0.03 | 1,436 | 238.1 | 1,292 |

There is no overall gain. In all three pairs the interactive p50 is lower, by 0.8 to 1.6 s, while the campaign p99 is 2.7 to
7.6 s higher and the archive p99 0.4 to 1.1 s higher, with 26 to 37 more mounts. The interactive p99 is 0.1 to 1.7 s lower,
but its median (37.5 s against 37.6 s) is inside the baseline's range, like those of the makespan and the CPU time. The
fourth run has the highest put p99 and CPU time. Host contention is the likely cause, but the run was not repeated.

## 1a0cd4f

The same method. Every run met the gates with no violation, refused put or unfinished operation, and left 1.3 to 1.5 GB of
dead bytes. In the order run, the host withheld 78, 1, 1, 1, 1,160 and 83 CPU-seconds.

| Seed | Commit | Interactive p50 | Interactive p99 | Campaign p99 | Archive p99 | Put p99 | Mounts | Makespan | CPU |
|---|---|---|---|---|---|---|---|---|---|
| 109 | baseline | 21.3 | 34.7 | 85.0 | 22.4 | 0.14 | 1,430 | 242.1 | 1,360 |
| 109 | 1a0cd4f | 20.6 | 36.0 | 86.2 | 22.7 | 0.02 | 1,439 | 236.3 | 1,211 |
| 110 | baseline | 20.1 | 34.0 | 76.3 | 21.6 | 0.02 | 1,364 | 225.8 | 1,229 |
| 110 | 1a0cd4f | 19.1 | 34.3 | 82.8 | 22.3 | 0.02 | 1,397 | 225.3 | 1,223 |
| 114 | baseline | 23.9 | 39.6 | 92.7 | 22.9 | 0.38 | 1,393 | 243.0 | 1,428 |
| 114 | 1a0cd4f | 22.3 | 36.8 | 98.5 | 23.1 | 0.03 | 1,414 | 244.2 | 1,499 |

There is no overall gain. In all three pairs the interactive p50 is lower, by 0.7 to 1.5 s, while the campaign p99 is 1.2 to
6.5 s higher and the archive p99 0.2 to 0.6 s higher, with 9 to 33 more mounts. The interactive p99 is 1.3 and 0.3 s higher in
the first two pairs, and 2.8 s lower in the third, whose baseline run had the most host contention. The medians of every wait
and of the makespan are inside the baseline's range.

The median CPU time is 10% lower and just below the baseline's range, but that is not evidence of a gain: the pairs differ by
-11%, -0.5% and +5%, and only the second pair ran without host contention. Contention is also the likely cause of the
baseline's two high put p99 values. No run was repeated.

## d16526f against release 0d23ab8

Question: what did the new control plane and the batches change for the main job? The versions alternated on one idle 32-core AMD
EPYC VM, without a warm-up, and the host withheld at most 3 CPU-seconds a run. No run was repeated or left out. Each run used
d16526f's scripts with its own version's programs: one trial each of `catalog_failover.py`'s `pause-primary` and `kill-primary`,
then `lab_day.py --load 4 --duration-s 120` through `cluster_cpu.py` and that version's `fta-bench replay`. Every replay met the
gates with no violation, refused put or unfinished operation. Times are in seconds, and rows are in the order run.

| Seed | Commit | Interactive p50 | Interactive p99 | Campaign p99 | Archive p99 | Put p99 | Delete max | Mounts | Makespan | Tape reads, MB | Dead, GB |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 811 | 0d23ab8 | 11.1 | 28.3 | 43.1 | 23.2 | 0.031 | 0.168 | 832 | 146.2 | 154 | 1.33 |
| 811 | d16526f | 12.6 | 32.7 | 48.0 | 29.1 | 0.012 | 0.078 | 777 | 150.2 | 195 | 1.41 |
| 812 | 0d23ab8 | 11.0 | 28.2 | 52.8 | 21.6 | 0.020 | 0.160 | 860 | 156.6 | 191 | 1.19 |
| 812 | d16526f | 12.2 | 27.8 | 60.5 | 29.0 | 0.012 | 0.109 | 794 | 165.3 | 217 | 1.32 |
| 813 | 0d23ab8 | 10.7 | 28.2 | 47.8 | 22.1 | 0.020 | 0.151 | 799 | 136.5 | 153 | 1.59 |
| 813 | d16526f | 12.5 | 23.9 | 58.0 | 29.0 | 0.011 | 0.085 | 751 | 144.9 | 186 | 1.65 |

CPU-seconds have the labels of `cluster_cpu.py`. For 0d23ab8, it does not separate Patroni and etcd from `postgresql` and `other`,
so only the sum of the first three columns compares the catalogs. The last two columns are the slowest request of the failover trials.

| Seed | Commit | `postgresql` | `catalog` | `other` | `buffer` | `tape` | `scheduler` | Cluster | Paused | Killed |
|---|---|---|---|---|---|---|---|---|---|---|
| 811 | 0d23ab8 | 426.0 | 8.3 | 21.4 | 46.0 | 49.0 | 8.7 | 559.3 | 8.68 | 7.70 |
| 811 | d16526f | 189.6 | 44.5 | 0.0 | 43.5 | 44.3 | 8.9 | 330.8 | 0.73 | 0.71 |
| 812 | 0d23ab8 | 411.6 | 8.0 | 20.2 | 42.8 | 45.0 | 8.6 | 536.2 | 6.35 | 6.13 |
| 812 | d16526f | 199.1 | 47.6 | 0.0 | 47.3 | 46.6 | 9.4 | 350.2 | 0.70 | 0.73 |
| 813 | 0d23ab8 | 400.1 | 7.3 | 19.7 | 42.3 | 43.1 | 8.2 | 520.8 | 8.68 | 6.08 |
| 813 | d16526f | 180.4 | 42.8 | 0.0 | 42.3 | 42.0 | 8.7 | 316.1 | 0.73 | 0.78 |

- **Gains:** the failover gap is 8 to 12 times shorter, and the put p99 and the slowest delete are lower in every pair. The CPU
  ratios of the pairs are 0.59, 0.65 and 0.61, against a target of a third. All of that gain is in the catalog. The host's own
  count of whole runs, with the failover trials and the replayer, agrees: 590, 608 and 570 s against 948, 918 and 888.
- **Losses, in every pair:** the archive p99 is 6 to 7 s higher, which the batches intend. The interactive p50 is 1.1 to 1.7 s
  higher, the campaign p99 5 to 10 s, and the makespan 4 to 9 s. There are 6 to 8% fewer mounts, and 14 to 27% more bytes are
  read from tape. No run isolated the cause of the longer recall waits.
- The interactive p99 has no consistent direction.

The only later change to the programs, e783f23, affects a repeated PUT whose buffer is out of space. These runs refused no put.

## e783f23 against the baseline

`lab_day.py --load 5 --duration-s 80` with `--skip-reclaim`, by the same method on another such VM, without failover trials. The host
withheld 6 CPU-seconds in the third run, and about 1 in the others. Every run met the gates with no violation, refused put or
unfinished operation, and left 1.1 to 1.5 GB of dead bytes. `Catalog` is the sum of `postgresql`, `catalog` and `other`. Unlike
the `CPU` column of the sections up to 1a0cd4f, `Cluster` is `cluster_cpu_s`, which leaves out the replayer.

| Seed | Commit | Interactive p50 | Interactive p99 | Campaign p99 | Archive p99 | Put p99 | Delete max | Mounts | Makespan | Tape reads, MB | Catalog | Cluster |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 821 | f3846de | 15.4 | 32.5 | 57.1 | 21.6 | 0.070 | 0.164 | 820 | 131.8 | 164 | 399.8 | 495.9 |
| 821 | e783f23 | 13.4 | 33.3 | 65.0 | 29.2 | 0.013 | 0.086 | 703 | 124.7 | 189 | 195.2 | 280.1 |
| 822 | f3846de | 15.2 | 36.2 | 66.7 | 21.3 | 0.020 | 0.153 | 861 | 137.5 | 198 | 424.5 | 524.5 |
| 822 | e783f23 | 13.5 | 31.0 | 60.7 | 29.3 | 0.014 | 0.090 | 744 | 126.2 | 222 | 209.7 | 295.3 |
| 823 | f3846de | 11.9 | 29.7 | 55.2 | 21.3 | 0.022 | 0.172 | 785 | 128.5 | 153 | 373.3 | 462.5 |
| 823 | e783f23 | 12.3 | 26.6 | 65.2 | 29.2 | 0.022 | 0.077 | 692 | 125.8 | 172 | 195.5 | 278.6 |

In every pair the CPU time is 40 to 44% lower, there are 12 to 14% fewer mounts, the makespan is 3 to 11 s shorter, and the
archive p99 is 8 s higher. Each recall wait is better in some pairs and worse in others, and its median is inside the baseline's
range: the interactive p50 is 13.4 s against 15.2, its p99 31.0 against 32.5, and the campaign p99 65.0 against 57.1. The
scheduling changes aim at the highest sustained load, which traces this short do not measure.

## 8f7dd00 against both

The methods of the last two sections with new seeds: 831 to 833 at load 4, and 841 to 843 at load 5 on another VM. Every replay met the
gates with no violation, refused put or unfinished operation, and left 1.2 to 1.7 GB of dead bytes. No run was repeated or left out.
`Withheld` is the CPU-seconds that the host withheld.

| Seed | Commit | Interactive p50 | Interactive p99 | Campaign p99 | Archive p99 | Put p99 | Delete max | Mounts | Makespan | Tape reads, MB | Catalog | Cluster | Paused | Killed | Withheld |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 831 | 0d23ab8 | 10.6 | 27.5 | 52.6 | 21.5 | 0.050 | 0.143 | 810 | 149.5 | 184 | 453.8 | 558.7 | 6.52 | 7.62 | 3 |
| 831 | 8f7dd00 | 11.4 | 24.7 | 52.4 | 29.1 | 0.011 | 0.086 | 742 | 151.0 | 215 | 228.7 | 326.5 | 0.74 | 0.76 | 1 |
| 832 | 0d23ab8 | 10.6 | 27.7 | 52.0 | 21.6 | 0.054 | 0.330 | 859 | 164.5 | 180 | 591.3 | 734.4 | 7.68 | 7.32 | 209 |
| 832 | 8f7dd00 | 11.8 | 24.6 | 57.8 | 29.1 | 0.018 | 0.096 | 757 | 157.9 | 210 | 296.8 | 422.0 | 0.74 | 0.83 | 20 |
| 833 | 0d23ab8 | 10.5 | 28.4 | 52.0 | 21.7 | 0.034 | 0.174 | 767 | 147.2 | 147 | 544.2 | 670.9 | 6.82 | 7.64 | 22 |
| 833 | 8f7dd00 | 11.1 | 25.9 | 62.9 | 29.1 | 0.025 | 0.121 | 735 | 146.0 | 169 | 333.3 | 474.6 | 0.74 | 0.78 | 11 |
| 841 | f3846de | 14.7 | 31.5 | 59.3 | 21.6 | 0.060 | 0.174 | 895 | 126.6 | 169 | 405.5 | 497.0 | | | 22 |
| 841 | 8f7dd00 | 13.1 | 32.5 | 69.8 | 29.3 | 0.014 | 0.096 | 720 | 123.0 | 203 | 207.0 | 295.1 | | | 6 |
| 842 | f3846de | 12.7 | 31.4 | 52.9 | 21.1 | 0.032 | 0.202 | 821 | 127.7 | 163 | 378.3 | 466.8 | | | 2 |
| 842 | 8f7dd00 | 12.5 | 33.3 | 68.6 | 29.2 | 0.012 | 0.095 | 677 | 130.0 | 187 | 206.0 | 292.8 | | | 1 |
| 843 | f3846de | 13.2 | 31.6 | 60.1 | 21.8 | 0.019 | 0.195 | 850 | 144.3 | 165 | 404.1 | 501.4 | | | 1 |
| 843 | 8f7dd00 | 12.5 | 29.7 | 60.4 | 29.3 | 0.013 | 0.102 | 723 | 135.8 | 195 | 201.3 | 289.0 | | | 1 |

- The CPU ratios of the pairs are 0.58, 0.57 and 0.71 against 0d23ab8, and 0.59, 0.63 and 0.58 against f3846de. Every role of both
  versions took more CPU time with seeds 832 and 833. Host contention is the likely cause.
- In every pair the put p99 and the slowest delete are lower, with 4 to 20% fewer mounts. The archive p99 is 7 to 8 s higher, and 14
  to 20% more bytes are read from tape. The campaign p99 is 6 to 16 s higher in four pairs.
- The interactive p99 is 3 s below that of 0d23ab8 in all three pairs. With seeds 811 to 813 it had no consistent direction, so that is
  weak evidence of a gain.
