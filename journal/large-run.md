# The lab's rate on 500 machines

**Problem.** The largest run had 220 workers, files of 100 MB and lengthened timers, and held the lab's rates for 45 s. No run
had destroyed a machine. There was machine time for one attempt, so three rehearsals on 12 and 14 workers came first.
[docs/performance.md](../docs/performance.md#many-machines) has the result. The build was e1b7b2b with the client's
[silence timeout](client-retries.md#a-gateways-machine-loses-power).

## Rehearsals

All had five catalog members, files of 1 GB, the share of 14 workers in 494 of the load, and a cut-off primary. One run each.
Their rates mean little: a window has 15 to 37 files, and the generators of destroyed workers do not count.

| Workers | Other faults | `local_archive_wait_s` | `iperf3`; FTA, MB/s a machine | Network bytes per byte | PUT p50, worst, s |
|---|---|---|---|---|---|
| 14 | Two destroyed, one slow | 0 | 230; 113 | 3.71 | 11.1, 74 |
| 12 | One slow | 15 | 192; 79 | 2.11 | 8.2, 58 |
| 12 | One destroyed | 0 | 193; 138 | 3.94 | 17.2, 54 |

The first found that a client waited 60 s for a destroyed gateway. In the third, at 70% of `iperf3`, single TCP streams fell to
20 MB/s, and PUTs with no fault on their path took up to 32 s. The p99 criterion would hardly survive that.

## Two decisions before the run

**Local archival.** The default needs about 120 MB/s a machine, and the option 80. The rule was fixed in advance: measure
`iperf3` on all workers before the nodes start, and use the option if the median is under 260 MB/s. It was 201. **The default was
therefore not run at this size.** A second rule, to leave out up to nine workers with under a quarter of the median, left out none.

**File size.** A disk had 25.7 GB free. In 250 s a worker receives 13.4 GB of tape copies, so it got six tapes of 3.15 GB, and
6.2 GB of buffer. That is six files of 1 GB, or three of 2 GB, which random placement would often exhaust; 2 GB was not tried.
The run had six refused reservations, and 2 GB free on the fullest disk.

## What the run showed

990 nodes were alive 13 s after the plan reached the machines. Rates are GB/s, in the 18 intervals of the window:

| | |
|---|---|
| Acknowledged PUTs | 13.5 12.6 12.9 13.2 11.6 14.9 12.8 13.0 11.4 15.2 12.3 12.3 14.1 13.8 13.0 12.9 11.1 12.6 |
| On both tapes | 11.8 13.0 12.8 11.5 11.7 12.8 12.6 14.6 12.9 11.3 13.6 12.5 11.7 13.6 14.3 12.0 13.6 12.9 |
| Recalled | 5.2 5.6 5.3 4.9 5.1 5.2 4.3 6.0 5.4 5.2 5.5 4.9 5.1 6.4 4.5 4.8 7.6 4.7 |
| Unarchived, GB | 83 100 92 93 112 106 131 124 123 106 134 128 132 143 146 129 134 118 |

- The primary was cut off at second 45, and another member was elected 0.7 s later. The clients sent at least 12.0 GB in
  every second of the window. The destroyed workers expired at seconds 14, 51, 81, 111 and 138.
- The backlog grew by half in the first minute, and then stayed between 106 and 146 GB. TCP retransmissions per machine
  rose from 13 to 33 a second through the window, and CPU use from 42 to 49%. The cause was not found. Repack is a candidate: it
  began at the start of the window, and wrote 361 GB.
- The feared limit was the tunnel, which opens a link on demand in so large a cluster. The first connection to a random worker took
  33 ms at the median and 188 at worst, and the second 3 ms. Three of 16,926 failed. No healthy node was reported slow.
- A PUT took 17.5 s at the median, twice as long as in the rehearsal with the same settings. It is one TCP stream to the gateway
  and one from there, while half of the CPU time was idle. The ratio of p99 to median was met from that high median.

| Outliers | Cause | Outcome |
|---|---|---|
| Six PUTs of 84 to 136 s | Each client had a gateway that began to stall around the start of the upload | [Fixed](slow-nodes.md#a-gateway-that-turns-slow-in-mid-upload) after the run |
| Six recalls of 70 to 140 s | Probably a tape on a slow machine: of the four that began after the alarms, three were from clients that write through one | Open |

The slowness verdict belongs to buffer nodes, and the catalog's choice of a tape copy does not see it. Using it needs a cost in
`queue_recalls`, the same in the simulator's model, and a rule for a mount that is already reading. That was not built.

## Files of 2 to 10 GB on 32 workers

The first attempt is void. Its operator's script stopped the cluster while five generators were still running, and three operations failed
after that. Part of the delay was the benchmark's: a generator whose first file fell after the end still slept until then, which is fixed.
Until the stop, PUTs took 98 s at the median and 182 at worst, and the audit was clean.

The second is in `docs/performance.md`. Its generators stop following their files when the window ends, so they saw only 5 of 16 archived; the
drives' counter shows both copies of all. The report's rate criteria mean nothing with so few files, and its PUT criterion is missed, 242 s against
71, because sizes differ fourfold and streams by 2.4 times. The network figure is from the whole run, 361 GB sent, not from the window.
