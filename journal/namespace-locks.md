# Locks on paths

## Problem

R9 used one advisory lock: shared for every name change, exclusive to move or delete a directory. PostgreSQL queues new
shared requests behind a waiting exclusive one. So one MOVE behind a delete of 100,000 files stopped every PUT for 5 to
8 s, and 200 clients that changed directories raised another user's PUT p99 from 28 ms to 1.2 s. Under that lock, each
directory change also computed the path of every protected directory: 94 ms with 5,000.

## Options

| Option | Outcome |
|---|---|
| Row locks on the ancestors | Not built. Each upload would write a lock into the rows near the root, and a walk must restart when an ancestor has moved |
| Poll for the exclusive lock without queueing | Not built. Uploads hold the shared lock all the time, so a move would starve |
| A fixed number of hash buckets | Not built. A long delete holds them all, and a waiting move then blocks the uploads that share its bucket |
| Advisory locks on the hashes of paths (chosen) | They need no walk, so they are taken first and in sorted order. They cover paths that do not exist yet |

100,000 paths do not fit in the lock table. Such a change must conflict with directory changes and with nothing else,
while directory changes must not conflict with each other. Advisory locks have no such pair of modes. Table locks do, SHARE
and ROW EXCLUSIVE, and a view without columns can carry them.

Two cases needed more than the obvious locks:

- **The destination is locked exclusively too.** Otherwise an upload resolves an absent parent, waits for the move's insert,
  and lands in the moved directory with the storage class of another.
- **A bulk delete locks its paths themselves.** Otherwise a listed directory could be replaced by a file between the
  delete's check and its commit.

A protected directory and its ancestors cannot move, so `protected_ancestors` is written once and read by key. The first
version missed that `repair_names` does move them, and would have let `/lost+found` be deleted.

## Result

One run of `bench/catalog_load.py` with the catalog server, on a busy 32-core machine. Its admission also helps in the first
row; the two were not measured apart.

| Another user's PUT, ms | Quiet | Beside the work |
|---|---|---|
| p99, 200 clients that create, move and delete directories | 17 | 22 |
| Worst, a delete of 100,000 files in distinct directories and a MOVE | 32 | 37 |
