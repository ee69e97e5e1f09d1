# How the replayer measures and judges

## Problem

The replayer is the only outside witness of the headline figure. It must not understate a wait, raise a false alarm
when operations race on one path, or load the cluster enough to change what it measures.

## Judging

Each put and delete has an interval from its first byte sent to its acknowledgement, and so has each answer. A file
*may* exist during an answer unless its put started later, or a delete ran wholly between the put and the answer. It
*must* exist if its put ended earlier and no delete can fall between them. Only an answer that contradicts one of these
is a violation.

A full linearizability search would also catch two reads that disagree about an ambiguous race. It was not built here:
the two predicates cost one binary search per answer, so they run during the replay and need no log of reads. Two
traces of 4,000 random operations on 24 paths in 40 s, one with five kills, gave no false alarm.

The client library verifies a download's checksum and retries. That would hide wrong bytes from a comparison of the
final result, so each block is compared as it arrives, against every version that the trace writes to the path.

## Measuring

| Question | Choice | Rejected (by reasoning, not measured) |
|---|---|---|
| When does a wait end? | When the replayer sees it; for a recall, after the comparison | The server's `finishedAt`: whole seconds, and not independent |
| What is a buffer hit? | On disk before the request, and online at its first poll | The first poll alone: one delayed by a failover would drop real recalls from the sample |
| How are recalls polled? | Each request, every 0.15 s, more slowly above 3,000 polled files | One `archiveinfo` for all: resolves every path each time, and cannot show a failed recall |
| Where does a refused put wait? | On a timer, and then takes a new Idempotency-Key | In its thread: an outage would fill the pool, and later first attempts would start late |
| Is the space reclaimed? | The status says so, and no tape file lists a deleted path | The status alone: it is the claim under test |

## Costs

Preloading 1,000,000 files of 10 bytes on 2,000 tapes takes 15 s, and checking their localities afterwards 30 s (32
shared cores, one catalog member, cluster directory on tmpfs).

Wrong guess: that a `lab_day.py` cluster is small because its files are. Its preloaded tapes are 9.6 GB, and four
replays at once filled a disk. The buffer nodes answered the real `ENOSPC` with `buffer-full`, which then counts in
`refused_put_count`: check the free space before trusting that field.
