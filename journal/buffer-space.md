# Admission, eviction and failing peers

These choices come from reasoning about races and from the tests named here. No alternative was benchmarked.

## Reserve at once, wait at the write

Evictable bytes are free space, but evicting takes a catalog commit, which can take a failover. If a reservation waited
for it, a sender could not tell a slow catalog from a dead peer. So a reservation only counts held bytes and answers at
once, and each write waits until the disk has room for that write. The cost: if the evictable replicas are pinned in
between, an admitted upload can still end in `buffer_full`. It is never acknowledged.

A file that a client sees as archived can be `ingest` on its node for another poll interval. A refusal therefore forces
a poll and tries again (`test_archived_files_are_free_space`).

## Large files among small ones

| Option | Defect |
|---|---|
| First come, first served | Small files take each freed byte, and a large one never fits |
| Refuse smaller files until the large one fits | With the drives down, one oversized request blocks files that do fit |
| Withhold all bytes freed since the refusal | A stream of large files starves the small ones |
| Withhold half of them (**chosen**) | The large file waits for twice its size to drain (`SmallFilesDoNotStarveALargeOne`) |

The claim outlives the reservation, because an upload that gets one node and not the other would otherwise lose its
turn on the first.

## One thread for replica states

With a separate evictor, its answer "pinned" could be applied after the notice of the release, and the replica would
stay held for ever. Polling, eviction and upload cleanup share one thread, so answers apply in catalog order. Unlinks,
which are slow, have their own.

## Probes instead of a short timeout

A healthy peer can block a stream for 30 s during a catalog failover, so no I/O timeout is both safe and under 2 s.
Leases take 3 s to expire, and say nothing about the path between two nodes. A blocked stream instead triggers a probe
of its peer, and only an unanswered probe cancels it. With one of three buffer nodes stopped by SIGSTOP, the slowest of
20 sequential PUTs took 1.61, 1.67 and 1.69 s in three trials, and 0.06 s after one SIGKILL. None failed (32 cores, load
average about 130).

## A read error is not corruption

Treating `EIO` like a bad checksum would drop both records of an unarchived file when both disks fail briefly. A replica
that cannot be read is reported lost only once another copy is known to be good
(`test_read_errors_on_every_replica_lose_nothing`).
