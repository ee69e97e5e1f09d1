# The upload pool

## Problem

With the catalog server, one client's median PUT of a small file took 21 to 34% longer than in 0.1.0. A PUT made two catalog
calls, and each call passes four more thread wake-ups than a direct connection. An idle core of these VMs needs about 0.1 ms to wake.

Consecutive runs of one build differed by 20%, which hid every gain. So all versions' clusters ran at once on one 8-core
VM, with data in RAM, and one client used them in turn for 1 s. Only figures in one column are comparable.

## Options

Median PUT latency in ms, over 8 to 10 s for each version:

| Version | VM 1 | VM 2 | VM 3 | VM 3, under its host's load |
|---|---|---|---|---|
| 0.1.0 | 4.87 | 3.17 | 3.86 | 8.51 |
| Two calls through the catalog server | 5.90 | 4.25 | 5.11 | 10.52 |
| That, and `begin_upload` skips its check of the path | 5.76 | 4.20 | | |
| That, and [huge pages](catalog-costs.md#each-change-by-itself) | 5.80 | 4.20 | | |
| That, and no wait for the peer's `100 Continue` | 5.69 | 3.77 | | |
| **The pool**, with huge pages | | | 3.45 | 6.79 |

- **The first guess was that cheaper SQL would do.** The skipped check saves 0.35 ms of a backend's 1.0 in isolation, but
  only 0.05 to 0.14 ms of a PUT. A call's cost is its 12 or more wake-ups, on the way through the server and to a standby.
- **Not waiting for the peer** turns each refusal into the replacement of a replica, for a gain of 0.1 to 0.4 ms. Both
  changes are in `experiments/cheaper-upload-begin.patch`.
- **PL/pgSQL assignments in place of the small queries** that parse and lock a batch gained nothing: 1,759 against 1,779 µs for
  a commit. With cold caches, initializing an expression costs about as much as starting a small plan.
- **Writing the replicas during `begin_upload`** was rejected. After a crash, a replica whose id the catalog never issued
  halts the cluster (R7).

The pool removes the call instead. With 192 clients and three members, 2,601 and 2,488 files a second reached both tapes,
against 2,234 and 1,966 in alternating runs. The main job, run beside its predecessor, took 382 against 398 CPU-seconds. Both
comparisons include the huge pages, and the other changes of that hour.

## Why it is safe

To the catalog, a pooled upload is a slow one that began up to 2 s earlier. The check in `begin_upload` only saves a transfer:
a conflict can arise during any upload, so the commit repeats it. Two things differ.

- **A fence can precede the request.** If a peer restarts, the catalog revokes its replicas in all open uploads, the pooled
  ones included. A client must not get an error for that, so the gateway keeps the body, of at most 256 KiB, and stores it again.
- **Replicas are reserved after the registration.** An order to unlink can therefore precede its replica. The commit is then
  fenced, and the node's cleanup of stale uploads removes the replica.

Twenty seeds of the checker with 1,203 faults had no violation. Eight of them ran with
`--faults 'buffer|reply|machine|cluster'`.

## Costs

- A PUT outside a stream of six a second, one with `Expect: 100-continue`, and a larger one still make two calls. For a
  small file that remains 1 to 2 ms slower than in 0.1.0.
- The end of a stream aborts up to 256 uploads. Each leaves two notices and one bit of a tombstone.
- A refused PUT in a stream writes two replicas first.
