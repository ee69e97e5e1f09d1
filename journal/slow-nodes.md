# Finding slow nodes

**Problem.** A buffer node that ran for a tenth of each second kept its lease, answered every probe within the timeout,
and so kept its share. The p99 of the other gateways went from about 20 ms to 900, with no alarm. A drive waited for a
slow replica to the end of the file. The rules are in `docs/slow-nodes.md`, and the figures in `docs/performance.md`.

## Who decides

| Option | Why, or why not |
|---|---|
| Each gateway and drive, from its own streams | Among 500 nodes, each of 1,000 processes would have to suffer first. One with a slow link would blame all others |
| The scheduler, from numbers in every report | Every report would change all the time, and the verdict would need a leader |
| Fixed limits | An even overload would make every node slow |
| **The node itself, from its observers' probes and its neighbors' answers** | Chosen. It costs three probes a second for each node at any size, and one field of the report carries the verdict to gateways and drives alike |

A verdict only changes the order of candidates, so a wrong one costs speed and never a request.

## Bandwidth

Passive rates were rejected on paper. A write into a socket's buffer looks infinitely fast; a reader behind a slow link
makes a healthy node look saturated; the references go stale when idle; and a node that is avoided has no traffic with
which to recover. So waits only raise a suspicion, and an active test against a simultaneous control decides. The price
is that a slow disk stays unnoticed until a large transfer reaches it: one capped at 10 MiB/s took small files without
harm for 24 s, and was reported 6 s after the first 2 GB upload.

## False alarms, and their fixes

| Run | What happened | Fix |
|---|---|---|
| Four nodes, each stopped for 0.7 s of each second, at different phases | Two were reported in both runs. A node whose observer runs just before it looks fast, and becomes the reference | Nodes publish how late their own timers are. No symptom counts while most references stall |
| 500 readers, and then ingest, on eight machines | Seven of the eight were reported, with answers of 50 to 340 ms. These were the queues of full links, often filled by other processes on the machine | The machine's interface counters explain late answers |
| The same again | Five network alarms, which by their times came just after a load had ended: traffic is measured over 2 s, but observers remember eight probes | A busy link is remembered for 12 s. No alarm in the next run of six loads of readers and six of ingest |
| The same | Probes timed out at 1.25 s, which cancels streams | The timeout grows with the node's recent answers. One node still timed out twice in the last run, at 5 s and in a connect, with both of its cores saturated |

With the exemption for traffic, a slow link is found by the transfer test: after 6.8 s at 100 Mbit/s. Late answers had
found one of 50 Mbit/s after 5.5 s.

## What remains

- A replacement copy runs at the full rate of its link. For the 10 to 15 s that it took, the p99 of small PUTs on that
  gateway was 2 to 2.5 times the quiet median. Pacing the copy would lengthen the time with one replica, and was not tried.
- Nothing moves a download away from a slow gateway, or work away from a slow tape server.

## A replacement over one connection

The guess was that the copy's twelve streams fill the link's queues. `experiments/single-stream-replacement.patch` uses
one. In one trial with three 2-core buffer nodes and a disk capped at 20 MiB/s, the alarm came after 5.7 s.

| p99 of small PUTs, ms | Quiet | 10 to 25 s after the fault | 25 to 40 s, with no copy running |
|---|---|---|---|
| First gateway | 69 | 130 | 183 |
| Second gateway | 67 | 274 | 147 |

The target is missed even after the copies. With one of three nodes avoided, every replica of both gateways crosses
the one remaining link, so this layout cannot show the copy's own cost; a larger one is needed. The affected uploads took
31 s against the usual 14. There was no run without the patch, so no gain is shown, and it was not kept.

The patch also slows the client so that it ends with the copy. Without that, a failure late in a 10 GB upload can leave the
client waiting for longer than its 60 s timeout (calculated for 130 MB/s, not observed); it then sends the file again.

## A gateway that turns slow in mid-upload

`Prefer: fast-gateway` was checked only before the body. In the [run on 500 machines](large-run.md), the six slowest PUTs, 84 to
136 s against a median of 17.5, were from clients of a gateway that had just begun to stall. The gateway now checks before each
block, until three quarters have arrived: a node is slow at a quarter of the others' speed, so the last quarter costs as much
as a whole new upload. The server discards input for up to 30 s after a refusal, so the client also had to notice the
half-closed connection while it sends.

## Eight buffer nodes

With eight nodes, and clients on their own machines, the p99 after the alarm is 0.8 to 1.9 times the quiet one. So the 2 to 2.5
times above came from the layout of three nodes, not from the replacement copy. `docs/performance.md` has the trials. What misses now is the time to the alarm:

- A link of 100 Mbit/s was reported after 13.7 s (a trial before the last changes), 14.8 and 9.8 s. The first two came from late
  answers, just after the 12 s for which a busy link is remembered. Why no transfer test came first was not isolated. One guess is that
  nothing reports the waits of a client whose own gateway is slow.
- Another link trial was discarded: the node was still flagged 33 s after its disk's cap had been lifted. A flagged node is compared
  with a control result that may be 60 s old, here 178 MB/s.
- In four trials, a client's upload was refused by the slow gateway and ended on another. One upload, begun 40 s before the fault, took 75 s without a retry.
