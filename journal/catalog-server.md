# The catalog server

## Problem

In 0.1.0 each process had its own PostgreSQL backends and batched only its own calls. On an 8-core VM, 1,000 clients stored
2,500 files a second through 6 buffer nodes, and about 300 through 250 buffer nodes and 250 tape servers. One user's 200
clients raised another's PUT p99 from 10 ms to 1.5 s. After a failover, every process searched for the primary by itself.

All figures are from `bench/catalog_load.py` on 8-core VMs with data in RAM. The VMs differ by up to 1.8 times, so only
figures in one row, or in one table, are comparable. The current build also has the new SQL, R10's checks and in-memory
leases, so only the table of single changes isolates the server.

## Options

| Question | Chosen | Rejected, by reasoning only |
|---|---|---|
| Transport | WebSocket from Boost.Beast, which the project already uses, with the cluster's certificates | gRPC adds a code generator and its own threads. ZeroMQ has its own keys instead of TLS. PgBouncer neither batches nor announces a term. HTTP/1.1 needs a connection and a thread for each call |
| Batches | One queue for each function, filled from the users in turn | One batch for each user: 1,000 light users would get no batching |
| A call that waits for a lock | A short `lock_timeout`, and then smaller batches | A savepoint for each call defeats set-based functions |
| The check of a position (R7) | One batched, replicated call for each session | A copy of the history in memory saves one commit per failover, but then a deposed primary needs a second rule, and `clear-halt` a way to reach the server |
| The end of a term | Its timeline's switch point | The next term's first LSN. A restored catalog writes WAL before that, which would cover lost positions |
| An answer's LSN | That of the barrier record | The flush position after the commit includes other transactions that no standby has, so a failover would halt the cluster |

The barrier precedes its commit record. If a backup ends exactly between the two, that one lost transaction goes
unnoticed. A node saves its position only twice a second, which leaves a larger window anyway.

## Each change by itself

| Change | Measure | Without | With |
|---|---|---|---|
| Batching (without: one call per transaction, on four backends) | PUTs a second, 500 nodes | 548, 399 | 1,757, 1,616 |
| Fewer idle timers and a parsed public key, together with some SQL changes | The same | 1,540, 1,407 | 1,757, 1,616 |
| The same | Idle cores of 500 nodes | 2.0 | 1.6 |
| Backend affinity (without: the least recently used backend) | Quiet PUT p99, ms | 25, 24, 18 | 7.7, 8.4, 9.4 |
| Limits for each user (without: 12 backends) | PUT p99 beside directory changes, ms | 46, 39, 42 | 16, 14, 13 |
| The same | The heavy user's directories a second | 809, 895, 945 | 643, 772, 830 |
| The sender writes a single message itself | Quiet HEAD p50, ms | 1.95, 1.67, 1.38 | 1.51, 1.86, 1.62 |

The last was expected to save two thread wake-ups of about 0.1 ms. **No gain shows above the noise.**

A contended user first had two backends for `single` calls, and reached 368 directories a second in one run. It now has
four, because those calls mostly wait for their commit.

## Roofline, and the miss at 500 nodes

A PUT makes two calls. That is four messages, and with batches of 20 to 50 under 0.1 transactions. The limit on one
machine is therefore CPU time: 8 cores divided by the cost of a file. One run of 10 s, which includes archiving:

| CPU ms per PUT | 6 buffer nodes, 4 tape servers | 250 + 250 |
|---|---|---|
| Buffer nodes | 0.66 | 2.01, of which 0.52 is their idle cost |
| Tape servers | 0.08 | 0.53, of which 0.28 is their idle cost |
| The primary's PostgreSQL | 0.40 | 0.96 |
| Both standbys | 0.11 | 0.21 |
| Three supervisors, with the server | 0.05 | 0.21 |
| Limit from these, PUTs a second | 6,150 | 2,040 |
| Measured | 5,707 | 1,980 |
| Tape copies recorded per PUT | 0.9 | 2.3 |

Both run at that limit, so the server's queues are not the bottleneck. The target of 80% is missed, at 31 to 35%:

- Two thirds of the cost is in the 500 node processes, which would have their own machines in production. Their timers,
  probes and heartbeats alone take 1.6 of the 8 cores, which uses up the whole margin of 20%. Each node handles eight
  PUTs a second, presumably with cold caches.
- The small cluster postpones over half of its archiving, while the large one keeps up. Its figure is thus not sustainable.
- Answers to different nodes cannot share a system call.

Leases in memory did not change this rate by themselves (1,575 and 1,519 before; 1,540 and 1,407 after, in a build that
also added routine probes between buffer nodes). The same comparison with the nodes on other machines has not been run.

## What got worse

A lone call passes through four more thread wake-ups than a direct connection. Before the direct write, a HEAD cost
0.45 to 0.74 ms more than its transaction and its HTTP exchange, against 0.21 to 0.27 ms in 0.1.0. The lookup's own
transaction rose too, from 0.6-0.8 to 1.0-1.2 ms. Running libpq on the network threads would remove two of the wake-ups;
that has not been tried.

Under overload the rate first seemed to fall with the offered load. Repeating the lower load afterwards gave a rate that
was lower still. The rate falls with time in both versions, presumably as the archive queue grows and archiving takes its share.

## A false alarm

In a fault test with clock steps, a node never reconnected. libfaketime shifts the absolute times of a monotonic
`timerfd` as well, which stops all of Asio's timers. A real clock step does not.
