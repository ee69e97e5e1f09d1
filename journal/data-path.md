# The data path

**Problem.** The first end-to-end run of `bench/data_path.py` showed 1.1-1.4 CPU-s per GB and replica for ingest, cold
reads at 0.74 GB/s and 3.2 CPU-s/GB, and drives that wrote at 48-88% of their cap.

Unless stated, figures are from 8-core VMs with ext4 at 30-70% of full size, and variants alternated. The disks share a
host and drift by tens of percent within minutes, so CPU time ranks the options better than the rate does. Some
prototype runs combined one option that affects only writes with one that affects only reads. The prototypes are in
[experiments/](../experiments/README.md), and docs/performance.md has the final figures.

## The slow ingest of 8 streams

On the 32-core VM, 8 streams of 2 GB reached 64-82% of `fio`, and direct writes seemed slower than buffered ones. The
suspects were the order of the runs, discards, and interleaved size-extending writes. All three were wrong. Three
alternating runs at full size:

| Writer of 32 GB | GB/s at the disk |
|---|---|
| Buffered (`baseline`) | 1.14, 1.04, 1.16, at 1.47-1.54 CPU-s/GB |
| Direct | 1.16, 1.02, 1.16, at 0.99-1.02 CPU-s/GB |
| Direct, with `fallocate` 256 MiB ahead | 1.14, 0.98, 0.92 |
| Direct, right after `fio` and the delete of its files (one run) | 1.50; nothing was discarded meanwhile |
| `fio`, 16 files of 2 GB | 0.96, 0.96, 0.94 |
| `fio`, 8 files of 2 GB: the former roofline (one run) | 1.24 |

The rate by second explains it. In all ten uploads the disk took the first 14 GB or so at up to 4 GB/s, then 0.4 GB/s
for 11 to 26 s, and then sped up again. So a cache below the VM throttles its writers, and the former roofline wrote
little more than that cache holds. `fio` now writes the ingest's files and bytes, and for the mixed load it repeats the
preload and the bytes read and written. On an 8-core VM, `fio` without `fallocate` reached 3.13, 2.33 and 2.23 GB/s,
against 3.35, 2.65 and 2.02 with it.

That makes the comparison fair, but not stable. In the final runs, on a host whose CPUs were also contended, the same
`fio` job gave 1.48, 1.64 and 0.81 GB/s, and one FTA version gave 1.14 to 1.99. A ratio from such a disk says little, and
the mixed load's 140-220% shows that its `fio` job is no upper bound either.

**Is the new version slower?** In those final runs the new version was slower than `b34f50a` in two of three ingests and in all three single
uploads. The two never ran after the same predecessor. On 8-core VMs the changes did not lower either rate (ingest with
the small send buffer: 1.28, 1.12, 1.13 GB/s against 1.23, 1.13, 1.05; one upload: 0.96, 0.95 against 0.85, 0.88).

So both versions ran the script of `335a0c7` with `--scenarios ingest,cli --scale 0.4` and their own `--bin-directory`:
8 streams of 0.8 GB, and one file of 1.2 GB. Five alternating pairs, `b34f50a` first, on an otherwise idle 32-core AMD
EPYC VM with ext4 and BBR:

| Measure | `b34f50a` | `335a0c7` | Change of the median |
|---|---|---|---|
| Ingest, GB/s | 2.16, 2.07, 1.96, 1.70, 1.79 | 2.03, 2.10, 1.95, 1.51, 1.85 | -1% |
| Ingest, CPU-s/GB per replica | 0.99, 0.97, 0.93, 1.04, 1.03 | 0.77, 0.76, 0.73, 0.78, 0.73 | -24% |
| One `fta put`, GB/s | 1.07, 0.99, 0.82, 0.92, 0.85 | 0.87, 1.02, 0.84, 0.94, 0.85 | -5% |
| GET from disk, GB/s | 3.82, 3.76, 3.98, 3.61, 3.84 | 3.63, 3.78, 3.87, 3.74, 3.80 | -1% |
| GET from disk, CPU-s/GB | 1.13, 1.22, 0.88, 0.93, 1.00 | 0.90, 0.73, 0.66, 1.00, 0.74 | -26% |
| GET from the page cache, GB/s | 12.5, 12.0, 12.9, 12.4, 12.8 | 13.8, 15.4, 13.0, 15.0, 14.2 | +14% |
| GET from the page cache, CPU-s/GB | 0.59, 0.57, 0.58, 0.57, 0.56 | 0.49, 0.44, 0.48, 0.47, 0.48 | -16% |
| One `fta get` into tmpfs, GB/s | 1.48, 1.51, 1.35, 1.34, 1.50 | 1.26, 1.33, 1.25, 1.33, 1.21 | **-15%** |
| A local write to tmpfs (no FTA code), GB/s | 2.23, 2.32, 2.05, 2.02, 2.12 | 1.98, 2.16, 2.05, 2.09, 1.94 | -3% |

Writes show no regression: both new medians are within the old range. The ingest's 12.8 GB fit in the cache below the
VM, so the versions were not compared on a throttled disk.

One `fta get` was slower in all five pairs. The suspect was the send buffer of 512 KiB, and
`experiments/alternating-copy.patch` confirms it. One file of 1.57 GB on the same kind of VM, with the cluster in tmpfs;
medians of 12 transfers in GB/s, with the range:

| `fta get`: the client's threads and block | Into tmpfs | The same, send buffer left to the kernel | Into ext4 |
|---|---|---|---|
| 1, 512 KiB | 1.18 (1.06-1.42) | 1.39 (1.16-1.67) | 1.77 (0.34-2.00) |
| 1, 256 KiB: kept | 1.50 (1.24-1.70) | 1.33 (1.09-1.51) | 1.63 (0.12-2.58) |
| 2 that take turns, 512 KiB | 1.38 (0.09-1.46) | 1.31 (1.26-1.39) | 1.53 (0.19-2.11) |
| 2 that take turns, 1 MiB | 1.44 (0.22-1.58) | 1.45 (1.15-1.61) | 1.46 (1.02-1.70) |

The likely reason is that a block as large as the send buffer is not yet complete when `pwrite` returns. The
differences into ext4 are within the noise. A second
thread, even one that keeps its block in its own core's cache, gains nothing over the smaller block: `pwrite` alone runs at
about 2.1 GB/s. In the gateway it gave `fta put` 0.80 GB/s against 0.76, and the kernel's send buffer gave 0.87.

Alternating runs of `--scenarios cli --scale 0.5` then checked the smaller block, in GB/s:

| Versions | `fta get` | `fta put` |
|---|---|---|
| `7da40aa`: 512 KiB both ways | 1.33, 1.58, 1.47, 1.49, 1.54 | 0.95, 1.21, 1.16, 1.13, 1.19 |
| `3cab85f`: 256 KiB both ways, and a CRC32C of each upload | 1.54, 1.67, 1.58, 1.38, 1.57 | 0.78, 0.98, 0.97, 1.07, 1.06 |
| `3cab85f`, on another VM | 1.46, 1.52, 1.33, 1.19, 1.24, 1.35 | 0.89, 0.91, 0.88, 0.90, 0.93, 0.87 |
| The same with uploads in 512 KiB: kept | 1.64, 1.45, 1.35, 1.25, 1.46, 1.59 | 1.21, 1.14, 0.92, 0.93, 1.01, 0.93 |

**The download's gain is not confirmed:** its median is 6% higher, inside the old range, and the old version was itself
back at 1.49. Sharing the constant cost the upload 8%, so it has its own again. The CRC32C may account for the rest of
the upload's 15%; the next section times it.

## The upload's CRC32C and the download's block

`fta put` had run at 1.16 GB/s before the gateway computed a CRC32C of each upload, and at 0.97 afterwards on another VM.
So the last commit without it, `0dcb616`, alternated with `937620c` three times on an otherwise idle 32-core AMD EPYC VM with
ext4 and BBR. A run was `--scenarios cli,cli --scale 0.5`, then `--scenarios roofline,ingest,large_ingest,mixed,xrootd`. The last
column has the figures that docs/performance.md gave until then, from other VMs.

| Measure | `0dcb616` | `937620c` | Published before |
|---|---|---|---|
| `fio` writes, GB/s | 0.97, 1.20, 0.91 | 0.85, 1.06, 0.98 | 1.48, 1.64, 0.81 |
| `fio` reads, GB/s | 2.25, 3.58, 3.42 | 3.06, 3.23, 3.77 | |
| `iperf3`, GB/s | 1.91, 2.27, 1.74 | 1.79, 2.01, 2.04 | 2.0-2.4 |
| Ingest, 8 streams of 2 GB, GB/s | 0.65, 0.64, 0.75 | 0.63, 0.60, 0.50 | 0.57, 0.49, 0.47 |
| Its CPU-s/GB per replica | 0.72, 0.81, 0.71 | 0.76, 0.84, 0.72 | 1.05, 0.96, 0.87 |
| Ingest, 2 streams of 10 GB, GB/s | 0.66, 0.68, 0.65 | 0.61, 0.70, 0.63 | 0.52, 0.57, 0.57 |
| Its CPU-s/GB per replica | 0.68, 0.71, 0.73 | 0.74, 0.71, 0.69 | |
| Mixed load, GB/s at the device | 0.99, 1.16, 0.84 | 2.73, 0.96, 1.10 | 1.05, 2.85, 1.60 |
| `fio` on the same bytes | 0.41, 0.67, 0.67 | 1.13, 0.68, 0.77 | 0.66, 2.04, 0.72 |
| GET from disk, GB/s | 3.90, 3.81, 3.73 | 3.88, 3.69, 3.66 | 3.0, 3.4, 3.3 |
| Its CPU-s/GB | 0.56, 0.58, 0.57 | 0.60, 0.67, 0.60 | 0.84, 0.71, 0.70 |
| GET from the page cache, GB/s | 14.4, 15.5, 13.8 | **11.9, 10.5, 12.4** | 4.9, 12.6, 13.7 |
| Its CPU-s/GB | 0.48, 0.44, 0.50 | **0.61, 0.54, 0.60** | 0.68, 0.51, 0.49 |
| One `fta put`, GB/s | 0.93, 1.00, 1.02, 0.88, 0.40, 0.71 | 0.97, 1.01, 1.01, 0.89, 0.84, 0.71 | 0.92-1.21 |
| One `fta get`, GB/s | 1.27, 1.30, 1.44, 1.42, 1.37, 1.22 | 1.54, 1.27, 1.67, 1.42, 1.29, 1.30 | 1.19-1.67 |
| XRootD's PUT, CPU-s/GB | 2.04, 2.17, 2.09 | 2.08, 2.07, 1.97 | 4.34, 2.09, 2.14 |
| Its GET from disk: GB/s; CPU-s/GB | 3.29, 3.87, 4.11; 0.48, 0.48, 0.47 | 4.08, 3.98, 4.04; 0.48, 0.47, 0.47 | 2.8, 3.9, 3.9; 0.45-0.46 |
| Its GET from the page cache | 10.6, 12.2, 11.1; 0.41, 0.38, 0.38 | 13.1, 10.2, 11.6; 0.42, 0.40, 0.40 | 6.9, 6.7, 11.3; 0.37, 0.34, 0.41 |

The ingest now exceeds 90% of `fio` in every run, but so does the old commit: `fio` was slower on this VM. The unexpected
difference is in the GETs, which compute no new checksum. Their client is the library whose download block had shrunk to 256 KiB.

To isolate both, `de37525` alternated five times, on a second VM, with a build of it that differs in two lines: `copy_source`
computes no CRC32C, which affects only writes, and `kDownloadBlockBytes` is 512 KiB, which affects only reads. A run was
`--scenarios ingest --scale 0.4`, then `--scenarios cli,cli --scale 0.5`. During the variant's second run (†) the virtual CPUs
waited 198 s for the host, against at most 15 s in the others.

| Measure | No CRC32C; 512 KiB | `de37525` | Change of the median |
|---|---|---|---|
| Ingest, 8 streams of 0.8 GB, GB/s (1.51-2.10 was published before) | 1.79, 1.04†, 1.15, 1.11, 1.21 | 1.47, 1.10, 1.19, 1.09, 1.19 | +3% |
| Its CPU-s/GB per replica | 0.86, 1.00†, 0.78, 0.75, 0.77 | 0.80, 0.81, 0.81, 0.82, 0.79 | +4% |
| One `fta put`, GB/s | 1.01, 1.09, 0.43†, 0.35†, 0.94, 1.00, 0.83, 0.96, 0.88, 0.84 | 0.88, 0.88, 0.78, 0.78, 0.91, 0.80, 0.80, 0.83, 0.94, 0.95 | -6%; -10% without † |
| GET from disk, GB/s | 3.82, 2.14†, 3.63, 3.40, 3.43 | 3.58, 3.22, 3.71, 3.19, 3.69 | +4% |
| Its CPU-s/GB | 0.80, 1.01†, 0.84, 0.84, 0.74 | 0.87, 0.82, 0.90, 0.92, 0.64 | +3% |
| GET from the page cache, GB/s | 12.5, 3.2†, 12.8, 14.5, 13.1 | 10.3, 10.2, 12.0, 11.6, 12.1 | **-9%** |
| Its CPU-s/GB | 0.53, 0.86†, 0.52, 0.47, 0.49 | 0.64, 0.69, 0.60, 0.63, 0.60 | **+22%** |
| One `fta get`, GB/s | 1.17, 1.26, 1.05†, 1.10†, 1.39, 1.40, 1.35, 1.41, 1.23, 1.25 | 1.42, 1.37, 1.13, 1.19, 1.46, 1.25, 1.39, 1.29, 1.46, 1.36 | +9%; +5% without † |

**The CRC32C costs little.** With 8 streams, the median CPU time per GB stored rose by 4 to 6%. The median rate of `fta put` changed by +3% on
one VM and by -6 to -10% on the other, all within the ranges without it. The commit before it also uploads at a median of
0.91 GB/s, so the 1.16 was not reproduced. The throttled ingest of 8 streams was slower in all three pairs, by 2, 7 and 33%;
the ingest of 2 streams and the shorter ingest do not confirm that.

**The download block of 256 KiB is a regression for concurrent GETs from the page cache.** Except for †, the ranges do not
overlap on either VM. It was chosen by the rate of one `fta get` alone, where its gain is again inside the other range.
The block is 512 KiB again.

## Writes

| Change, by itself | Before | After | Kept |
|---|---|---|---|
| `O_DIRECT`, one buffer in flight while the next fills | 1.26-1.42 CPU-s/GB; 0.99-1.21 GB/s | 0.88-0.99; 1.07-1.18 GB/s (6 pairs) | Yes |
| Buffers of 8 MiB, not 2 | 0.75-1.06 CPU-s/GB; 1.20-1.34 GB/s | 0.69-0.83; 1.38-1.53 GB/s | 4 MiB, the device's largest request |
| Non-temporal stores into that buffer | 0.96, 0.94, 0.94 CPU-s/GB | 0.85, 0.92, 0.84 | Yes |
| Send buffer of 512 KiB | The same | 0.84, 0.86, 0.91 | Yes, on short links |
| io_uring in place of a thread per buffer | The same | 0.93, 0.92, 0.93; no higher rate | No |
| `fallocate` | The same | 0.94, 0.95, 0.92; no higher rate | No |
| The peer receives whole blocks | The same | 0.94, 0.91, 0.96 | No |
| `SO_RCVLOWAT` | 0.62-0.69 CPU-s/GB | 0.67-0.75 | No |

With the small send buffer, io_uring saved more: 0.82 and 0.79 CPU-s/GB against 0.86 and 0.88. That is 2-8% for a new
dependency, and the threads would have to stay for systems that disable io_uring.

**Chain or fan-out.** They differ only if the gateway holds no replica, which the prototype forces. A chain speeds up one
stream to a RAM disk, from 0.76, 0.71, 0.77 to 0.97, 1.03, 1.10 GB/s, because the gateway's thread sends once. With 8
streams it is slower: 1.20 and 1.06 GB/s against 1.42 and 1.12. The usual placement, with a local replica, is as fast as
the chain (1.00, 1.07, 1.14), so the fan-out stays. This is on loopback; a saturated gateway link would favor the chain.

## Reads

`O_DIRECT` reads, one buffer ahead, cut cold reads from 3.0-3.7 to 0.44-0.70 CPU-s/GB. A VM pays for the first touch of
a page with a fault in its host, and direct reads touch no new pages. A file that is read a third time goes through the
cache. Feeding both tape copies from one cached read saved up to 19% of the device's bytes, but lowered the mixed load
from 1.90-2.58 to 1.57-2.31 GB/s (4 pairs).

The profile of a GET from the page cache: `pread` 29%; allocating and clearing socket pages 15%; the copy into them 8%;
CRC32C 9%; Adler-32 7%; the rest is TCP and wake-ups. From disk there is no `pread` copy, but CRC32C takes 19% (0.13
CPU-s/GB), because it is the first to load the bytes from memory. XRootD uses `sendfile`, and never loads them. About a
third of its time, and a fifth of FTA's, is in the timers with which BBR, these VMs' default, paces packets.

| CPU-s/GB with BBR, three runs | From disk | From the page cache | Kept |
|---|---|---|---|
| XRootD | 0.40, 0.37, 0.40 | 0.28, 0.28, 0.28 | |
| FTA before | 1.04, 1.14, 0.92 | 0.51, 0.58, 0.55 | |
| Send buffer of 512 KiB | 0.63, 0.80, 0.69 | 0.42, 0.45, 0.37 | Yes |
| The same of 256 KiB; of 1 MiB (two runs) | 0.81, 0.76; 0.92, 0.81 | 0.42, 0.37; 0.56, 0.61 | No |
| `TCP_NOTSENT_LOWAT` of 256 KiB | 0.83, 1.03, 1.16 | 0.58, 0.58, 0.61 | No |
| No Adler-32 | 0.97, 1.10, 0.78 | 0.51, 0.55, 0.54 | No: only it covers the hop from a peer |
| Prefetch ahead of CRC32C | 0.77, 0.92, 1.06 | 0.63, 0.54, 0.54 | No |
| io_uring | 0.88, 0.84, 0.91 | Not used | No; with the small send buffer 0.69, 0.75 against 0.71, 0.81 |
| Verify a mapping, then `send` | 4.0, 4.1, 4.1 | 0.53, 0.51, 0.50 | No |
| Verify a mapping, then `vmsplice` | 2.4, 2.6, 2.8 | 0.52, 0.49, 0.55 | No |
| Verify a mapping, then `MSG_ZEROCOPY` | 3.4, 2.4, 2.9 | 2.5, 1.8, 1.9 | No. Loopback copies anyway; not tried with a NIC |

The guess was that the small send buffer wins by staying in the L2 cache. It was wrong: with Reno, which does not pace,
it gains nothing (0.39, 0.38 with and without). It avoids the pacing timers. It also caps a stream at 512 KiB per round
trip, so it applies only if the handshake took at most 50 us. Loopback takes 12-34 us; no real LAN was measured.

BBR hides how large the distance is. With Reno, on another VM, two runs:

| CPU-s/GB with Reno | From disk | From the page cache |
|---|---|---|
| FTA | 0.52, 0.53 | 0.25, 0.24 |
| Mapping and `vmsplice` | 3.2, 3.1 | 0.18, 0.19 |
| The same without Adler-32 | 1.8, 2.2 | 0.15, 0.15 |
| XRootD | 0.13, 0.17 | 0.07, 0.09 |

**So no verified GET met the CPU target.** With no copy and one checksum it still costs twice XRootD's whole transfer.
That variant is also unsafe: the socket refers to pages that a write to the file can change after their verification,
and a truncated replica raises `SIGBUS`.

## One transfer

One thread of the gateway receives, forwards, checksums and copies an upload. On a RAM disk (ext4 on a loop device over
touched memory; a new tmpfs file ran at 0.17 GB/s, for the page faults), `fta put` ran at 1.11-1.12 GB/s. The small send
buffer gave 1.45 and 1.71. A second thread in the gateway gave 1.27 and 1.29, but needs larger blocks for every upload,
and was not kept. On these disks, neither exceeds 0.96.

`fta get` spends 64% of its CPU time in `pwrite` to the local file in tmpfs, and 18% in `recv`. Writing on a second
thread was expected to hide the latter, and lost: a median of 0.91 GB/s against 1.05 (8 pairs).

Four ranges at once gave 1.02, 1.11, 1.37 GB/s against 0.99, 1.01, 1.10 on loopback. Through a relay on another VM,
where one TCP stream is limited, they gave 64, 90, 78 MB/s against 56, 54, 48. That is a gain for one file on a slow
path. It was not kept: a partial file would no longer be a prefix that `get` can resume, and `-j` already uses several
streams for several files. An upload in several streams would need a new protocol, and was not built.

A later attempt looked for the limits on an 8-core VM, three runs each, in GB/s. `fta put` ran at 0.74, 0.68 and 0.86,
and two concurrent `dd oflag=direct` of the same file at 0.64, 0.62 and 0.67 each. `fta get` into tmpfs ran at 1.14, 1.14 and
1.30, and a bare loop of `recv` and `pwrite` behind `sendfile`, without checksums, at 1.08, 0.99 and 1.27. Allocating the
file first gave that loop 0.89, 0.92 and 0.93, and allocating ahead on another thread 1.06, 1.24 and 0.97. Nothing was changed.

## Drives

Percent of the 400 MB/s cap, with 1 GB files and with 10 MB files. Each row adds one change to the row above.

| Change | Write | Read |
|---|---|---|
| At first (four runs) | 48-88; 57-83 | 91-93; 89-94 |
| Commands of 2 MiB, not 256 KiB (one run) | 65; 66 | 86; 84 |
| Drop the tape file's pages 64 MiB behind the head (one run) | 95; 92 | 92; 93 |
| Reuse the chunks; mounts of 2 GB, not 1 (three runs) | 96.5-97.8; 95.5-96.5 | 96.8-98.2; 97.1-97.3 |
| The same at full size (two runs) | 96.4-96.6; 97.0-97.5 | 97.3-98.3; 96.9-98.4 |
| Wake the fetch threads once per quarter buffer (two runs) | 98.0-98.7; 98.4-98.8 | 97.0-98.5; 97.4-97.5 |
| Commands of 4 MiB (two runs; not kept) | 98.1-98.3; 98.1-98.5 | 98.8-98.9; 97.6-98.1 |

The first guess was that the gaps between commands cost the most. It was the allocation of pages for the tape file,
inside the command. After that was fixed, timers in the drive showed gaps of 1.4-2.2% when writing: the drive's thread
woke the fetch threads after every command. They are now 0.3-0.5%, and most of the rest is the start of the mount.
Reading 10 MB files loses 0.7-0.9% in gaps, about 1.5% in waits for the catalog and for buffer space, and up to 3%
in late commands at the start of a mount. The drive's timing rules did not change.

## Stalled clients

One run without stalled clients and then one with them gave 86-152%: the first was cold, and each lasts seconds. The
first run of one cluster also had 44 retries, but no error. The benchmark now warms up and alternates three runs of each
kind: 101 and 91%, without retries. One run with 1 MB files on a shared 32-core VM gave 75%, and was not profiled.

## Commands

A plain `ls` computed the locality of every file and printed only names; `is_names_only` made it 3.5 times faster. A
million entries still took 10.4 s, and 27 s with `-l`, because catalog, gateway and client worked on one page in turn.
The client now requests up to 8 pages at once, by `skip_count`: 2.8 and 6.7 s. Each page has its own snapshot, so pages
overlap by 16 entries, and one that does not reach back to its predecessor is discarded.

`put -r` of 4 KiB files saturates 8 cores that run the whole cluster: PostgreSQL takes half, and `ftad` 30%, of which a
quarter is `fdatasync`. PostgreSQL's time follows the number of batches: 2.9 ms per file at `-j 64`, and 1.6 at `-j 256`.

| 10,000 files, drives down, three runs, s | `put -r` | `get -r` |
|---|---|---|
| 64 jobs, rotating over the gateways | 6.5, 5.1, 5.5 | 2.7, 2.5, 2.3 |
| 64 jobs, one gateway | 5.1, 4.7, 5.7 | 2.3, 2.4, 2.6 |
| 128 jobs, one gateway: the default now | 3.5, 3.7, 4.5 | 1.9, 1.7, 2.0 |
| 256 jobs, one gateway | 3.2, 3.8, 3.7 | 1.3, 1.6, 1.4 |

256 jobs come too near to a limit of 1,024 file descriptors. The gain of one gateway is within the noise with three
gateways; it is kept because rotation over hundreds would leave one file per batch. With the drives archiving on the same
cores, the one final pair showed almost no gain: 8.6 against 8.3 s.

## Before and after

`b34f50a` alternated with the code after the changes above, but before the download's smaller block.

| Measure | `b34f50a` | After |
|---|---|---|
| 32 cores on a busy host: ingest of 8 streams, GB/s | 0.57, 0.66, 1.00 (121, 106, 123% of `fio` on a quiet host) | 0.57, 0.49, 0.47 |
| CPU-s per GB stored | 1.22, 1.02, 0.94 | 1.05, 0.96, 0.87 |
| GET from disk: GB/s; CPU-s/GB | 3.4, 3.4, 4.1; 0.77, 0.79, 0.63 | 3.0, 3.4, 3.3; 0.84, 0.71, 0.70 |
| GET from the page cache | 7.8, 10.4, 13.0; 0.66, 0.64, 0.55 | 4.9, 12.6, 13.7; 0.68, 0.51, 0.49 |
| `fta put`; `fta get` of 3 GB | 0.90, 0.76, 0.91; 1.09, 1.28, 1.64 | 0.82, 0.70, 0.71; 1.41, 1.43, 1.37 |
| 8 cores: a drive writes 1 GB files; 10 MB files, % | 95.6, 97.5, 96.8; 96.9, 96.9, 96.6 | 98.1, 98.2, 97.6; 98.1, 97.5, 97.5 |
| It reads them | 97.7, 96.6, 97.2; 96.3, 95.9, 96.4 | 97.8, 98.3, 96.7; 96.2, 96.8, 96.0 |
| `fta put` to a RAM disk | 0.88 | 1.28 |

The same reads reach 98.6 to 99.4% on an idle 32-core VM.

## Congestion control on short links

This replaces the small send buffer above. All figures are from one 8-core AMD EPYC VM that defaults to BBR.

**Roofline,** in GB/s, from a bare program that moves 1 GiB:

| Stage | Rate |
|---|---|
| Loopback with BBR and the send buffer of 512 KiB | 2.2-3.3 |
| Loopback with Reno, with or without that buffer | 4.7-6.2 |
| `pwrite` to tmpfs, three times in a row | 0.30, 0.97, 2.36 |
| `recv` and `pwrite` to tmpfs, best of three: one thread; two that alternate; a ring; four with `mmap` | 1.6; 2.1; 1.7; 1.9 |

The VM returns free blocks of 2 MiB to its host, which is the likely cause of the spread of `pwrite`. So
`bench/one_file.py` first touches and fragments its memory. **Its figures cannot be compared with the earlier ones:** the
unchanged `7c99c7a` already shows 1.27 and 1.57 GB/s, where 0.74 (to disk) and 1.14 were published.

| `bench/one_file.py`, one run each | `fta put`, GB/s | `fta get`, GB/s | GET, CPU-s/GB |
|---|---|---|---|
| `7c99c7a` | 1.27, 1.35, 1.25 | 1.58, 1.56, 1.57 | 0.29, 0.27, 0.27 |
| **Reno: kept** | 1.25, 1.42, 1.49 | 1.68, 1.88, 1.85 | 0.25, 0.27, 0.25 |
| The same ten minutes later (`perf` ran during the first upload) | 1.15, 1.21, 1.22 | | 0.30, 0.29, 0.29 |
| Reno and the small send buffer | 1.22, 1.38, 1.24 | | 0.30, 0.31, 0.31 |
| Reno, and two alternating threads in the gateway and in `fta get` | 1.37, 1.41, 1.50 | 1.45, 1.47, 1.41 | |
| Two threads in `fta put` too, with the small send buffer | 0.90, 1.11, 1.06 | | |

The versions did not alternate, and only the download's gain exceeds the drift. A second thread lost for the third time.
The bare program's writes are unordered; the prototype orders them with a mutex, and so wakes a thread for each block.

**`fta put` misses 1.5 GB/s.** It keeps 3.4 cores busy in five threads. The largest item is the release of spin locks, 18% of
the busy samples, probably in wake-ups; the copy into tmpfs is 7%. Which thread limits the rate was not established.
Fewer wake-ups are the next thing to try: whole blocks on the peer, and a lasting writer thread.

| `bench/data_path.py --scale 0.4`, CPU-s/GB of GETs, two runs | From the page cache | From disk |
|---|---|---|
| FTA | 0.246, 0.268 | 0.55, 0.40 |
| XRootD, with the system's BBR | 0.268, 0.275 | 0.35, 0.36 |

So FTA equals XRootD only from the page cache, and only because XRootD pays for BBR: see its 0.07-0.09 with Reno above.
From disk, the gap is about the 0.13 CPU-s/GB that the verification takes to load the bytes. No real LAN was measured.

## What limits one upload

The guess above, wake-ups, was wrong. By `/proc/PID/task/*/schedstat`, the gateway's thread runs for 53 to 72% of an upload in most
runs, and is almost never runnable without a core. It waits for the replicas' writes. One 8-core VM, 2 GB, in GB/s:

| | tmpfs | ext4 |
|---|---|---|
| `fta put` | 1.07, 1.10, 1.15 | 1.01, 1.02, 1.08 |
| `fio` writes two files in blocks of 4 MiB, after each upload: the slower file | 1.22, 1.39, 1.35 | 1.01, 0.89, 0.81 |
| The same with four direct writes in flight; and preallocated | | 1.07, 0.98, 1.20; 1.41, 0.89, 1.00 |

So this machine's storage does not take two replicas at 1.5 GB/s. `experiments/queued-writes.patch` lets the gateway run two
buffers further ahead. In tmpfs, alternating in threes, that gave 1.14, 1.28, 1.28, 1.11, 1.32, 1.41 against 1.07, 1.15, 1.12, 1.00, 1.09, 1.15,
with the gateway's thread 77 to 96% busy: the next limit. It was not kept. It doubles a stream's share of the 40 pooled buffers, was not
measured with many streams, and has no room to gain on this disk.

## Figures that were not measured again

The last runs were on 8-core VMs with 25 GB of disk, on busy hosts. `fio`'s repeat of the mixed load ran out of space there.
These figures are from earlier builds:

| Measure | Machine | Result |
|---|---|---|
| Ingest of 2 streams of 10 GB | 32 cores | 0.61, 0.70, 0.63 GB/s: 128 to 143% of `fio` |
| Mixed load at the device; `fio` on the same bytes | 32 cores | 2.73, 0.96, 1.10; 1.13, 0.68, 0.77 GB/s |
| A drive's share of its cap | 32 cores | 98.6 to 99.4%, and 92.3 in one run of twenty |
| `bench/large_file.py`, 10 GB in RAM | 8 cores | At most 83 MiB resident in any `ftad` |
| 100,000 files of 4 KiB: `put -r`, `get -r`, `audit --deep` | 8 cores, `b34f50a` | 92, 31, 22 s |

With 100 stalled clients, two of three VMs fell to 73 and 81% of their rate; an earlier VM had 101 and 91%. That was not profiled.
