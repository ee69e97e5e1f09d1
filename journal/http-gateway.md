# The HTTP gateway: redirects, ranges, aborts and JSON paths

Figures: the `test` build (-O1), a local cluster on tmpfs, 32 cores shared with other work (load average about 115).
Wall times were noisy, so the measure is the CPU time of the three buffer nodes, in three alternating runs.

## Proxy or redirect

A node without a replica can proxy the bytes or answer 307. Plain `curl` without `-L` saves a 307 as the file, and a
redirect costs a second lookup and connection; proxying moves every byte twice.

| GET of 256 MiB from a node without a replica | CPU-s a read |
|---|---|
| 307, then the local replica | 0.125, 0.133, 0.125 |
| Proxied | 0.249, 0.296, 0.304 |

Proxying costs twice the CPU or more, which matters for detector files and not for small ones. Reads of at least
`redirect_threshold_bytes` are redirected. The default of 1 GB is a judgement, not a measured optimum.

The signature covers the path. Signing the file id was the obvious choice, but then a replacement between the 307 and
the second request gives 404 for a path that existed all the time.

## Many ranges

ROOT asks for up to 1,024 small ranges at once. Each reader verifies whole blocks, and a remote one is an HTTP request.
Ascending ranges with gaps of up to 256 KiB therefore share a reader. Requesting the ranges in descending order
disables that, and gives the comparison: 1,000 ranges of 4 KiB, 32 KiB apart, proxied.

| Readers | CPU-s | Wall s |
|---|---|---|
| One for each range | 0.14, 0.12, 0.13 | 0.170, 0.170, 0.171 |
| One for the run | 0.03, 0.03, 0.03 | 0.067, 0.073, 0.078 |

## Aborting an upload

Calling AbortUpload in the handler does not work: the usual reason for a failed commit is a catalog outage, so the abort
would fail as well, double the client's wait, and leave the upload registered until the node restarts. A queue retries
it in the background. A crash loses the queue, but the next incarnation aborts all the uploads of the previous one.

## Percent signs in JSON paths

gfal2 sends encoded paths and a hand-written request does not. Looking up both spellings would make the meaning of a
bulk delete depend on which files exist. Strict decoding would reject `/100%.txt`. The rule is syntactic: decode once if
the result is valid, otherwise take the text literally. A literal name such as `a%20b` must be written `a%2520b`.

## Wrong guesses about clients

- `gfal-ls` and `davix-ls` were expected to decode names. They print the `href` as it is.
- `davix-mv` 0.8.4 exits 255 after a 201, which first looked like a server bug.
- litmus has no option for a bearer token. The test relays its connections and adds the header; the server has no
  second authentication scheme for the sake of a test.
