# Client retries and checksums

## Problem

A paused node accepts connections and answers nothing, while a healthy node may hold a request for 30 s during a catalog
failover. One timeout cannot serve both: 60 s makes every third `fta ls` hang for a minute while one of three nodes is
paused, and 5 s fails during every failover.

## Choice

Every call is idempotent, so giving up early costs only a repeat. Lookups and single mutations wait 5 s on the first
node, and twice as long on each next one; the first three attempts are always made, which covers 35 s. Transfers and long
lists keep the 60 s, because repeating them is expensive. A node that failed is avoided for 2 s plus the time that it
cost. After a redirect fails, the next attempt asks the gateway to proxy.

## Upload checksums

| Option | Cost | Effect of corruption in transit |
|---|---|---|
| Read the file first and send `Digest` | A second read, from disk if the file exceeds the page cache | Nothing is stored |
| Compute while sending, and compare with the 201's `Digest` | None | The file is stored, and the command fails and says so |

`fta put` uses the first up to 16 MiB and the second above. In both it holds back the last block if the local file's size
or time has changed, so that the server discards the upload.

## Resuming

The partial file's name contains the file id, whose content never changes, so no separate state file is needed. The
checksum of the prefix is computed from the bytes on disk, not remembered: a prefix that a power loss damaged fails the
final comparison, and the download starts again. That also makes an `fsync` of the partial file unnecessary.

## First transfer figures

Release build, three buffer nodes, drives down, cluster and files in RAM (`/dev/shm`), on a 32-core VM that other work
kept at a load average of about 50. Three runs each, so these are lower bounds and not a tuning baseline.

| Command | Wall time | CPU time of `fta` |
|---|---|---|
| `put` of 1 GB | 2.6 to 2.9 s | 0.6 to 0.8 s |
| `get` of 1 GB | 1.3 to 1.6 s | 1.0 to 1.1 s |
| `put -r` of 10,000 files of 4 KiB | 2.8 to 3.1 s | 1.5 to 1.7 s |
| `get -r` of them | 1.6 to 1.8 s | 1.9 to 2.0 s |

`put` mostly waits for the servers. `get` spends its time in the kernel, receiving and writing on one thread, which caps
one file near 1 GB/s; overlapping the two, or direct I/O, has not been tried.

## A gateway's machine loses power

The first run that destroyed machines had PUTs of 69 and 74 s and a GET of 77 s, where the median was 11 s. A machine without
power sends no reset, so a transfer through its gateway waited the whole 60 s. Killed and paused processes had not shown it.

| Option | Outcome |
|---|---|
| A shorter attempt timeout | Repeats a 10 GB upload whenever a failover or a slow sync delays its response |
| `TCP_USER_TIMEOUT` | Not tried. Linux also applies it to a zero window, and so to a gateway that is only waiting for a disk |
| **Keepalive probes, and `TCP_INFO` while a call waits** | Tells a silent machine from a slow process |

The limit is 8 s, and only with several endpoints: with one, there is nowhere else to go. In the next run, an upload resumed
on another gateway 11 s after its last byte to a destroyed machine.
