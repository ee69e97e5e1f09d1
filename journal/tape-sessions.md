# Keeping a drive streaming

**Problem.** The same sessions must serve 60 KB files at 40 KB/s, 10 GB files at 400 MB/s and 16-byte files, with 50
drives in one process and no tuning per workload.

**Choice.** Every limit is in drive-seconds or derives from `flush_s` (`session_limits.h`). The claimed files of a write
mount form one stream of tape bytes, and two windows on that stream bound the claims and the read-ahead. A queue per
file with its own bound was rejected without a run: with large files it keeps several replica streams open and stalled
until they time out. A read mount reserves buffer space only within half a drive-second of the head, for the same reason.

**First measurement.** Release build, two drives of 400 MB/s, one run each, on 32 cores with a load average of 100 to
110 from other work. The figures are drive-seconds summed over both drives; they show where time goes, not a limit.

| Run | Transfer | Transfer at the cap | Waiting for the buffer | Waiting for the catalog |
|---|---|---|---|---|
| Write one 1 GB file twice | 7.33 | 5.0 | 0.01 | 0.04 |
| Read it | 2.92 | 2.5 | 0.00 | 0.03 |
| Write 100 files of 10 MB twice | 8.36 | 5.0 | 0.06 | 0.26 |
| Read them | 3.01 | 2.5 | 0.01 | 0.12 |
| Write 3,000 files of 16 bytes twice | 0.08 | | 0.76 | 3.69 |
| Read them | 0.80 | | 7.19 | 0.36 |

The servers peaked at 131 MB resident. With large files the drives hardly wait; the loss is inside the drive's commands,
probably from the overloaded CPU and disk, since the drive alone reaches its cap on a quiet machine
([drive-timing.md](drive-timing.md)). With tiny files, writes are bound by the catalog's claim and record calls, and
reads by the 16 files that a drive publishes at a time.

**A wrong guess.** The servers of a library first divided its tapes among them for the audit. The admin API asks one
server per library, so half the tapes went unchecked, and a test found it only when the damaged tape's id had the wrong
parity. Any server now audits the whole library, which also works while another is down.
