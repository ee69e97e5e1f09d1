# Feeding a drive from one large file

**Problem.** One TCP stream between the test machines carries about 60 MB/s, so a 400 MB/s drive ran at that rate with a
2 GB file. `drive_read_ahead_bytes` helped only by fetching several whole files at once.

**Roofline.** `iperf3` with 8 streams to each node: 254 to 262 MB/s from two buffer nodes to the tape server, and 120 to
124 or 150 to 152 to one of them. Rates below are MB/s of one drive, over its time in transfers and waits.

| Recall to another machine | MB/s |
|---|---|
| One stream | 69, 58, 60, 75 |
| Stripes of 256 KiB, in turn over 8 connections | 107 (257 and 244 in the runs in which a node with a link of 310 could be chosen) |
| One request for each range of 1 MiB; 8 at a time, within a window of 24 | 67, 73, 111 |
| 6 at a time, window of 64 | 124, 53, 142, 78, 139 |
| **12 at a time, window of 64** | 119, 127, 139, 131, 117, 138 |

Stripes run at the pace of the slowest connection, so ranges replaced them, and were at first worse. Eight streams lost
packets, and a range's p99 was 400 ms, in which the window filled. Six streams lost fewer, but in a slow run all six had the
same long round trip, while the idle connection had a short one: they appear to have shared one of the network's paths.

| Archive from two replicas | MB/s |
|---|---|
| One stream | 67, 66, 65 |
| 8 streams, window of 16 ranges of 2 MiB | 199, 175, 156 |
| **The window grows to 48 while the next range is missing** | 168, 201, 227, 237, 209, 247, 217 |

The variants did not alternate, and other machines on the same hosts were loaded during the first six
runs with ranges. The tape server's peak memory rose from 93 to 230 MiB. On one 8-core machine, where one stream suffices,
ranges cost a little: 95.8, 96.0 and 96.6% of the drive's cap, against 97.0, 97.0 and 96.4.

## Network bytes

On eight machines, each with a buffer node and two drives, and with clients that write to another machine, one ingested
byte costs 3.9, 3.3 and 3.8 bytes of network, against 3.8, 3.4 and 3.6 before. That is the client's byte, the second replica,
and two reads that are local a quarter of the time: 3.5 expected.

The floor is 2, if each replica lies on the machine of a drive that writes one of its copies. That needs a write mount
on every gateway's machine, and claims by location in place of dataset, which would scatter a dataset over many tapes.
It became an option: see [local-archival.md](local-archival.md).

## More streams, and a shorter retransmission timeout

On later machines, with `iperf3` (8 streams to each node) measured beside each transfer of 2 GB. MB/s, and percent of `iperf3`:

| Variant | Archive | Recall |
|---|---|---|
| **8 streams to read, 12 to write: kept** | 281 (94), 299 (100) | 236 (78), 226 (77) |
| 16 and 24 streams | 251 (85), 241 (76) | 182, 155 (58) |
| The same with `TCP_RTO_MIN_US` of 20 ms | 269 (83), 278 (88), 277 (96) | 278 (80), 194 (60) |

More streams lose. The shorter timeout recovers part of that, which points to lost packets. With the usual streams it ran
only once, on other machines: 339 MB/s (85% of the cap) and 313. That combination deserves alternating runs. Recalls still
miss 80% narrowly, and the cause is not isolated.

Nine further pairs on three groups of machines, with `iperf3` at 12 streams to the one destination, gave recalls 77 to 107%, and
eight of them over 80. Archival reached 85 to 95% where the tape server's cores were at most 82% busy, and 68 to 76% on a machine where they were
at least 90%. One archive trial is left out, because its `iperf3` used three senders.
