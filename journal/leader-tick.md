# The leader's tick and takeover

## Problem

With 5 million recalls queued, the tick's p99 was between 100 and 200 ms against a target of 50. Only a histogram bound was
known, so the leader now keeps the exact durations of its last ticks. On one machine, takeover took up to 5.3 s against 5.

## Experiments

Seven VMs, with 400 drives recalling 10,000 to 12,000 files a second, which is twice the target. One run a row.

| Step | Queued | Tick p50, p99 | View p99 | Apply p99 |
|---|---|---|---|---|
| Two replicated commits; the leader shares a machine with eight tape servers | 2.5 million | 64, 204 ms | 199 | 109 |
| Unreplicated commits and a `json` view, on the same machine | 0.5 million | 44, 365 | 318 | 313 |
| The schedulers on a catalog standby's machine, as `bench/inventory.py` places them | 5 million | 27, 56 | 50 | 27 |
| A connection for the ticks alone, and unchanged decisions repeated every 10 s instead of 1 s | 5 million | 24, 43 | 33 | 37 |

The last row is from later code, whose recall rate is 19% higher. `expire_pins` was fixed between the first two rows.

**The first guess was wrong for the tail.** Without the standby, the view's median fell from 55 to 37 ms. The p99 came from the
tape servers' machine: its network tunnel had dropped 118,000 packets, and TCP counted 11,400 retransmission timeouts of
200 ms or more. The standby's machine counted 19. In the first run the catalog executed no view for over 50 ms. A leader on a
machine that drops packets still misses the target.

On one machine, where no packet is lost, the code changes alone took the p99 from over 200 ms to 24 to 30 ms.

Later runs on seven VMs had a p99 of 41 and 37 ms, and of 80 and 66 ms with `track_functions` on; the view was then 70 and 63.

## Why the tick may skip the standby

The leader tells no client anything and destroys nothing. A mount order takes effect when a tape server reads it, in a
replicated commit that follows the order in the WAL. Four things needed care:

- **The check for a restored catalog.** A transaction id that a failover loses must not count as seen, or the node would
  halt the cluster.
- **Lost ticks.** With the tick number simply incremented, a failover that loses one tick followed by a lost reply makes the
  leader apply a delta to a cache from the lost timeline. A snapshot's number is therefore above the leader's own.
- **Lost decisions.** Blocked users and library costs are in no view. They are sent again after a snapshot, and every 10 s.
- **Uptime.** Pins and idempotency keys expire by the leader's uptime, which must stop during a catalog outage. So ticks skip
  the wait only within 1 s of a replicated commit.

## What a view costs

One backend's CPU time with 400 busy drives and 600 deltas a tick:

| | `jsonb` | `json` |
|---|---|---|
| A delta view: 5.5 ms to fold, 4 ms for the rows and their text | 11.3 ms | 11.0 ms |
| A snapshot of 11,000 tapes and 5,000 queues | 398 ms | 185 ms |

Two ideas were dropped without being built. Sending only changed drives gains nothing under load, because every reading
drive changes its position in every tick. Sending the decisions with the next view would shorten the measured tick, but
not the time from a request to its mount order.

## Takeover

It is the 3 s lease, up to 0.15 s until the next list of the nodes, and the first tick. The logs of the old code show
0.66 to 1.21 s from learning of the term to the end of that tick, mostly the snapshot, and one further list of the nodes before
it. Now the first tick takes 0.33 to 0.40 s and starts as soon as the term is acquired. In alternating runs on one machine,
takeover fell from 5.2, 4.0 and 4.7 s to 3.8, 3.7 and 3.4 s.

## The policy's share on saturated cores

7c99c7a with 5 million recalls queued, one member, on one 8-core VM that recalled 6,330 files a second. One run:

| Step | p50, ms | p99, ms |
|---|---|---|
| View | 6.4 | 27 |
| Decide | 10.0 | 35 |
| The whole decision (target: p99 of 25) | 17.2 | 53 |

The guess that the view dominates was wrong. The policy visited every recall queue four times a tick, and copied and sorted
their demands three times. Two of the visits now use small indexes of the tapes, and one copy and usually one sort are gone.
The simulator's report for `lab_day.py --load 5.5 --duration-s 300 --seed 101`, with `delete_grace_fraction=0`, is unchanged.
With a million recalls on 5,000 tapes, in alternating runs on one VM, deciding took 11.6 and 11.7 ms at the median against 13.3
and 16.0, and the whole decision's p99 was 60 and 69 ms against 65 and 74. The view alone exceeds the target, so this cannot suffice.

What remains of the leader's CPU time is cache misses: the walks of the `std::map` of recall queues 15%, `find_tape` 10%,
`add_read_demands` 8%, `is_mountable` 4%, and `malloc` 10%. A sorted vector would save the first, an estimated 2 ms, but a
snapshot in arbitrary order would then take quadratic time.

Not built: demands for only each claimant's first queues, and folding the progress of running mounts outside the tick.

## The final profile

5 million recalls queued, one member, and all roles on one saturated 8-core VM. One run on each of three VMs, in ms:

| Step | p50 | p99 | 0.1.0: p50 | p99 |
|---|---|---|---|---|
| View | 9.5, 9.2, 8.8 | 37, 37, 34 | 16, 15, 12 | 59, 50, 41 |
| Decide | 20, 13, 16 | 50, 40, 40 | 14, 13, 9.3 | 49, 38, 27 |
| Apply | 2.4, 1.1, 2.1 | 29, 26, 39 | 2.2, 2.5, 1.6 | 37, 66, 33 |
| The whole decision | 31, 23, 26 | 82, 64, 66 | 34, 30, 23 | 90, 79, 59 |

The cheaper view pays for a policy that does more. Each step's p99 is about 30 ms above its median, even that of the 2 ms
`apply`, which points to waits for a core among the 400 drives' threads. A higher priority for the leader and its backend
would need `CAP_SYS_NICE`, and was not tried.
