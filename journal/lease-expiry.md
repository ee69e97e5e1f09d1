# Lease expiry under a slow catalog

This rule has been replaced by [lease time in the catalog server](liveness.md).

## Problem

In the [run on 220 workers](scale-out.md), a worker and the catalog primary were killed together, and the worker's leases had
not expired 28 s later.

That run had `lease_timeout_s = 15`. The new primary served after about 8 s, and an outage restarts every timeout, so 23 s
was the earliest possible expiry. The primary was then saturated for 20 s, and one list of the nodes that took over 5 s
restarted every timeout again. The run's logs were not kept, so that list is inferred. But the defect is real: one late or
failed answer in each timeout keeps a dead node's lease, its mounts and its unrepaired replicas indefinitely, and a dead
leader's term too. With the default 3 s lease and a leader that is paused for 1.2 s in every 1.7, a killed tape server had not
expired after 60 s (`test_only_the_dead_node_expires_although_observations_keep_having_gaps`).

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| Add up the observed periods between gaps | A live node starts each failover with part of its timeout used. With a paused primary it can reconnect 2 s after the scheduler, of a 3 s lease. It also never advances if every answer is late |
| Count the scheduler's own heartbeats | A scheduler with a warm connection gets through a saturated primary while a node that must reconnect does not |
| Count the mean of all live nodes' heartbeats | Chosen |

That mean is a clock which runs only while the catalog accepts heartbeats from most nodes, and any two lists are enough to
read it. A lease also lapses after twice its timeout on that clock. Twice, because the heartbeats that a late node misses
add up over consecutive outages. The first rule is unchanged, so a healthy cluster detects a failure as fast as before.

The change bounds the delay; it would not have expired that worker within 28 s. Its bound there is ten heartbeats of the
other nodes, which is about 30 s after the new primary serves, and more while they are slow. It has not been run on 220 machines.
