# One SQL function per operation, JSON in and out

**Problem.** About 50 operations each need a replication barrier, retries after an unknown outcome, locking in one
statement and checking in the next, and for the frequent ones batching. Written by hand for each, that is 50 chances to
forget the barrier.

**Options.**

| Option | Judgement |
|---|---|
| Typed array parameters and a hand-written wrapper for each operation | Least parsing, but each wrapper repeats the batching and row decoding. Not built |
| Transactions of several round trips from C++ | A paused process would hold row locks. Not built |
| One dispatcher, `execute_batch(name, jsonb[])`, and structs with field reflection | Chosen. The barrier, the retry loop and the batcher exist once, and a transaction is one statement |

**Measured.** One process with 64 threads, on one PostgreSQL server without a standby, ran begin, commit and lookup for
2,209 and 2,327 files/s in two runs (test build, two batches in flight for each operation).

**Things that the design had to answer.**

- Requests in one batch lock files in arrival order, and both copies of a file are recorded at about the same time, so
  batches would deadlock. `lock_for_NAME` takes the locks of the whole batch in id order first.
- PL/pgSQL caches a plan while a queue is empty, and the planner then prefers to scan the "tiny" table as the outer side
  of a join. Hence no joins on hot paths, and `column + 0` where two indexes could match.
- A put that replaces a name by delete and insert makes a concurrent delete of that path find nothing, although the
  path existed throughout. The name's row is therefore updated in place.
- A delayed duplicate of `begin_upload` could register an upload again after its abort, and the commit would then
  acknowledge replicas that had been unlinked. Aborted uploads keep their row for ten minutes.
- Idempotency keys expire by the time that the cluster has had a leader, not by the wall clock, so a clock that jumps
  forward cannot make a retry run twice.
