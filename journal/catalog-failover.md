# Catalog failover, and members with old disks

## Problem

A commit is acknowledged when two of three PostgreSQL members have it. Patroni decides who leads from the keys in etcd
and from whichever members answer. Neither knows that a member has come back with an old or empty disk, and the member
cannot know it either. The target for the time without commits is 12 s.

## Options

These were compared by reading Patroni 3.0.2, and only the last of each group was built.

| For etcd | Verdict |
|---|---|
| Keep its directory | An old copy votes with forgotten terms, and cannot be detected after a full restart |
| The v2 API, whose leader renewal is a compare-and-swap | Has the same disk problem, and authenticates every request |
| Never reuse a directory: join as a learner, or found a new cluster | Chosen. It also needs no fsync, and ports can change. The price is that promotion safety cannot depend on etcd's history |

| For PostgreSQL | Verdict |
|---|---|
| `pre_promote` alone | Patroni overwrites the `sync` key before it calls the hook, so after one refusal only the refused member may compete |
| Peers remember a counter of each member's disk | Misses a copy that was taken while the witness was down |
| A supervisor that starts every server as a standby, nominates through the `sync` key, and approves in `pre_promote` | Chosen; see `docs/catalog-cluster.md` |

The choice costs availability: after two members have restarted, nothing commits until the third is back or an operator
forces a promotion. Two answering members of which one has an old disk look the same as two healthy ones.

## What went wrong

**A resumed primary took the leader key back, and the real primary was rewound.** The guess was that a primary cannot
lead without `pre_promote`. In the first pause test, the old primary (timeline 2) resumed with a stale cached view.
Patroni's etcd v3 renewal noticed that the key had another lease and overwrote it without a condition. The successor
(timeline 3, with 20 acknowledged rows) demoted itself and ran `pg_rewind`. Reading further showed a second path: a running
primary may take a vacant key without the hook. `patroni_launcher.py` replaces both methods. With either replacement
removed, the pause test still passed, because it depends on a race. Each now has a deterministic test that fails without it.

**The standby that was not promoted was ahead.** It had received WAL that the synchronous standby had not, needed a rewind,
and meanwhile there was no standby to confirm commits: about 5 s more. The candidate now streams that WAL first.

**Pausing a standby demoted the primary**, if that standby's etcd was the etcd leader. One request timed out after 1 s,
Patroni demoted, and the clean shutdown waited for the paused standby: 18.1 and 18.2 s in two of six trials. The primary
now stays while its lease can be valid, and `primary_stop_timeout` bounds the shutdown.

**A failover during a rewind** left the only other member following the dead primary for `pg_ctl_timeout` (60 s), so PUTs
failed after 30 s. Abandoned backends also used up all connections. The timeout is now 5 s, a rewound copy whose source is
gone is cloned again, and 16 connections are reserved.

**Restarting all three programs after any failure** looked simplest. When the primary died during another member's rewind,
that member's etcd restarted too, the quorum and the `sync` key were lost, and the catalog waited for the dead primary.
etcd now outlives a restart of Patroni. The same run showed a loop: a supervisor sent its token of the previous etcd cluster,
which etcd neither accepts nor refuses, but blocks on.

| Smaller change | Gain |
|---|---|
| The candidate creates the replication slots | Patroni did so 2 s after the promotion |
| Patroni does not poll a silent former primary | 2 s when the primary is paused |
| A clone that a promotion interrupts is repeated at once | With the slots and a shorter readiness check, a new catalog starts in 4.7 s instead of 10.8 s |

## Result

Longest wait of a continuous PUT (a predecessor of `bench/failover.py`, test build, eight trials each, no failed request). The
32-core machine had a load average of 100 to 145 from other work.

| Fault | Median | Worst | Worst before the fixes above |
|---|---|---|---|
| Primary killed | 7.2 s | 8.6 s | 15.8 s |
| Primary paused | 7.5 s | 10.6 s | A failed request |
| Synchronous standby killed | 2.0 s | 3.2 s | Not measured |
| Synchronous standby paused | 5.4 s | 5.9 s | 18.2 s |
