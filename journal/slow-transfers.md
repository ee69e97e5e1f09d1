# Slow transfers

**Problem.** An upload at 2 kB/s got 504 after `idle_timeout_s`, although it never paused. Three buffers hid progress.

| Buffer | Effect | Fix |
|---|---|---|
| The gateway filled 256 KiB before it forwarded any | 131 s of silence for the second replica's node | It stops filling after 50 ms. Forwarding every read was rejected: under TLS a read is at most 16 KiB |
| The kernel reports a socket writable when a third of its send buffer is free | A slow download was cut off | A long wait samples `SIOCOUTQ` eight times per timeout. A short wait makes no extra system call |
| A gateway that proxies reads from the replica's node in bursts of that size | That node timed out and released the replica, which could then be evicted under the reader (P4) | The node waits while the gateway holds its lease. Without any timeout, a paused gateway would hold the replica forever |

What remains is the client's own receive buffer. A program that reads very slowly from a fast link opens its TCP window
rarely, and between those updates the server cannot tell it from one that has stopped.
