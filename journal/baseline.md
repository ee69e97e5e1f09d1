# The baseline

Tag `baseline` is commit `f3846de5379d5319e77d261de6ffea3f55731e2c`. Later speed work is measured against it.

It is on a short side branch. The first candidate, `e330eae`, failed `test_pauses_lose_no_commit`: a rewound catalog
member never caught up ([defects.md](defects.md)). Speed work had begun by the time that was fixed, so the baseline is
that candidate plus the failover fixes alone.

## Figures

`lab_day.py`, seed 1, default duration, one run each. The programs are those of the tag, whose last commit changes only
a test. The four clusters ran at the same time on tmpfs, on one 32-core machine with a load average of 65 to 180 from
other work. No run had a violation, an unfinished operation or a refused put, and each met its gates.

| Trace | Put p99 | Archive p99 | Interactive p50 | Interactive p99 | Campaign p99 | Makespan | Mounts | `dead_bytes` |
|---|---|---|---|---|---|---|---|---|
| `--load 1` | 0.09 s | 19.2 s | 9.0 s | 19.4 s | 40.4 s | 370 s | 519 | 1.28 GB |
| `--load 1 --faults` | 6.27 s | 24.6 s | 9.5 s | 23.0 s | 40.8 s | 370 s | 573 | 1.28 GB |
| `--load 1 --reclaim-deadline-s 600` | 0.11 s | 22.1 s | 13.3 s | 29.0 s | 47.7 s | 384 s | 3,381 | 1.74 GB, all reclaimed within 496 s |
| `--load 4` | 0.12 s | 20.3 s | 11.3 s | 28.6 s | 52.3 s | 378 s | 1,766 | 1.34 GB |

`bench/large_file.py`, a few commits earlier and on disk: 10 GB uploaded in 18.8 s, archived in 47.6 s, recalled in
30.8 s and downloaded identical in 51.8 s. The largest `ftad` had 143 MiB resident.

## What failed on the way

- The first run with the 600 s deadline reclaimed in 603 s and refused 12 puts, and the first with faults refused 4.
  The machine's disk was full during both. Repack writes were also sized too small; see
  [scheduling-policy.md](scheduling-policy.md).
- The first 10 GB recall never started: a file over 37% of a node's buffer did not fit the recall share.
- Seven system tests got 507 on their first PUT, because a gateway's node list was one heartbeat old.
- The slow reader's test expected the oldest file of the cluster to be evicted, but each node has its own LRU order. It
  now requires the number of evictions that the capacity forces.
