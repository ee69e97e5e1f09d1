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
