# Replica store

**Problem.** One format and one write path must serve millions of 16-byte files and 10 GB files at the disk's rate, in
memory that depends on neither.

All figures are from a small program around `ReplicaStore` (`-O1`) on a 32-core VM with ext4, three alternating runs
each, while compilers kept the load average near 25. They rank the options; they are not the hardware's limits. The
4-stream figures above 2.3 GB/s exceed the disk's sustained rate, so a cache below the VM absorbed part of those 4 GiB.

## Checksums inside the blocks

A table of CRCs at the end of the file grows with the file and costs a second read per range. A CRC in the last 4 bytes
of each 256 KiB block costs neither, and keeps blocks aligned for `O_DIRECT`. The footer goes last because the size of a
chunked upload is unknown, and so a small file is one `write`.

## Large files: 1 GiB per stream

| Option | 1 stream, GB/s | 4 streams, GB/s | 4 streams, CPU-s/GB |
|---|---|---|---|
| Buffered, one final sync, no checksums | 1.45-2.12 | 1.05-1.39 | 2.1-2.8 |
| Checksums, `sync_file_range` every 8 MiB | 0.33-2.39 | 0.89-4.30 (6 runs) | 0.48-3.5 |
| The same, and `POSIX_FADV_DONTNEED` 32 MiB behind (**chosen**) | 1.79-2.05 | 3.23-5.70 | 0.54-0.57 |
| `O_DIRECT`, 1 MiB synchronous writes, no checksums | 1.15-1.96 | 1.66-2.29 (6 runs) | 0.10-0.14 |

The guess was that early writeback would be enough. It was not: CPU time stayed high and erratic until written pages
were dropped, which points at the allocation of fresh pages. The price is that only the last 32 MiB of a file is in the
page cache when a drive reads it. `O_DIRECT` needs a quarter of the CPU, but to overlap the network it needs several MiB
of buffers per stream, and so a pool for 1,000 clients. It was built later: see [data-path.md](data-path.md).

## Small files: 20,000 files of 16 bytes, 32 threads, each synced with its directory

| Directories in use at once | Files/s | Files/s with 256, in the same runs |
|---|---|---|
| 1 | 2,505-5,783 | 6,283-9,743 |
| 16 (**chosen**) | 3,505-6,985 | 3,264-6,476 |

The first design sent consecutive ids to one directory, so that all writers would share one `fsync`. It was less than
half as fast as using all 256. Sixteen match 256, and a batch of unlinks of similar age syncs 16 directories, not 256.

## The index

The directory listing is the only persistent index: the catalog holds the states, and a start must compare the two
anyway. The in-memory table takes 384 MiB for 3 million replicas.
