# The data path

**Problem.** The first end-to-end run of `bench/data_path.py` showed 1.1-1.4 CPU-s per GB and replica for ingest, cold
reads at 0.74 GB/s and 3.2 CPU-s/GB, and drives that wrote at 48-88% of their cap.

Unless stated, figures are from 8-core VMs with ext4 at half size. Their disks share a host and drift by tens of percent
within minutes, so CPU time ranks the options better than the rate does. docs/performance.md has the final figures.

## Replicas

| Change, by itself | Before | After | Kept |
|---|---|---|---|
| `O_DIRECT` writes, one buffer in flight while the next fills | 1.26-1.42 CPU-s/GB; 0.99-1.21 GB/s | 0.88-0.99; 1.07-1.18 GB/s (6 pairs) | Yes |
| `O_DIRECT` reads, one buffer ahead | 3.0-3.7 CPU-s/GB; 0.58-0.78 GB/s | 0.44-0.70; 2.0-4.1 GB/s | Yes |
| Buffers of 8 MiB, not 2 | 0.75-1.06 CPU-s/GB; 1.20-1.34 GB/s | 0.69-0.83; 1.38-1.53 GB/s | 4 MiB, the device's largest request, to halve the memory |
| `fallocate` 128 MiB ahead | 1.20-1.34 GB/s | 1.13-1.29 GB/s | No |
| `SO_RCVLOWAT`, for one wake-up per buffer | 0.62-0.69 CPU-s/GB | 0.67-0.75 | No |
| Both tape copies from one disk read: the same replica, through the page cache | Mixed load: 1.90-2.58 GB/s moved | 1.57-2.31 (4 pairs); it saved up to 19% of the device's bytes | No |

The cost of cold reads is probably the first touch of each page, which a VM pays with a fault in its host. On the
32-core VM the first buffered run cost 3.1 CPU-s/GB and the later ones 0.7, the same as direct reads. So direct reads
remove a worst case and spare the cache; they do not beat a warm page allocator. A file that is read a third time goes
through the cache, so that a hot file is served at memory speed.

The profile of ingest and reads is led by the copy out of the socket, then by wake-ups; CRC32C is a fifth of that copy.
The wake-ups suggested `SO_RCVLOWAT`, and that guess was wrong. The remaining distance to XRootD's GET has not been
attributed; the two checksums, which it skips, explain about 0.05 CPU-s/GB.

**Unresolved.** Direct writes were expected to be faster too. Once they were slower (1.45 against 1.99 GB/s, where `fio`
allowed 1.37), and on the 32-core VM 8 streams of 2 GB ran at 0.43-0.46 GB/s against 0.44, 0.80 and 0.82. There, only the
new code ran right after `fio`, and two streams reached 0.82. Nine alternating pairs of 4 to 10 GB, three of them on a
32-core VM, showed no difference. Either 16 interleaved direct streams suit the storage below that VM less well than
writeback does, or the order of the runs did it. The test is `--scenarios ingest` alone, at full size, in both versions.
That 32-core run still had `SO_RCVLOWAT`.

## Alternatives that were not built

| Alternative | Evidence |
|---|---|
| io_uring in place of a thread per write | What it would add is queue depth. In `fio`, one stream of 2 MiB writes reached 2.67, 2.62 and 2.64 GB/s at depths 1, 2 and 4 |
| Zero-copy sends | nginx uses `sendfile` and needs 0.39-0.42 CPU-s/GB, as XRootD does. A block must be read to be verified, and `sendfile` would then send bytes other than the verified ones if the page were reloaded |
| Chained replication | With two replicas, one of them on the gateway, a chain and a fan-out are the same. Not measured |
| Several streams per transfer | One upload already exceeds half of `fio`'s write rate. It would help on long links. Not measured |

## Drives

Percent of the 400 MB/s cap, with 1 GB files and with 10 MB files. Each row adds one change to the row above.

| Change | Write | Read |
|---|---|---|
| At first (four runs) | 48-88; 57-83 | 91-93; 89-94 |
| Commands of 2 MiB, not 256 KiB (one run) | 65; 66 | 86; 84 |
| Drop the tape file's pages 64 MiB behind the head (one run) | 95; 92 | 92; 93 |
| Reuse the chunks; mounts of 2 GB, not 1 (three runs) | 96.5-97.8; 95.5-96.5 | 96.8-98.2; 97.1-97.3 |

The guess was that the gaps between commands cost the most. It was the allocation of pages for the tape file, inside
the command. Larger commands alone made reads worse, because the drive's thread cleared and freed a 2 MiB string for
each. Of the 4% that 10 MB files still lose, 1.2-2.4 points are waits for data or the catalog, including the start of the
mount. The drive's timing rules did not change.

## Commands

A plain `ls` computed the locality of every file and printed only names. For 100,000 files it takes 0.86 s with
`is_names_only`, where `ls -l` takes 3.0 s. `put -r` stores about 1,100 small files a second on 8 cores that also run the
whole cluster; it has not been profiled.
