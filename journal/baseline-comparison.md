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
