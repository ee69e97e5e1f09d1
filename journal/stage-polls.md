# Polls of stage requests

## Problem

Each poll read, formatted, parsed and formatted again every file of its request: about 6 µs a file in PostgreSQL alone. 200
polls a second of 20,000 files need 24 cores for that, and raised another user's PUT p99 from 13 to 541 ms. In the main
job, polls were 32,700 of 162,000 transactions.

The Tape REST API returns every file in every answer, so the gateway has to keep the text. The question was how it learns
what has changed.

## Options

| Option | Outcome |
|---|---|
| Serve a cached answer for a short time | Not built. A poll after a cancel could show the file as waiting, against R1 |
| A version counter in the request's row | Not built. All publishes of a request would wait for each other's commits |
| A sequence number on each change | Not built. Numbers commit out of order, so a poll would skip one |
| The transaction id in `stage_files`, indexed | Not built. It adds an index entry for each file |
| A row of `stage_changes` for each statement and request, with the poll's snapshot as the version (chosen) | No writer waits, and an unchanged request costs two index probes |

A cached status is immutable and valid for its own snapshot, so concurrent polls need no lock, and each makes its own
authorized catalog call. A change copies one block of 256 files. Only the first load is shared.

## Result

With `bench/catalog_load.py polls` on a busy 32-core machine, all 200 polls a second were answered, and another user's PUT
p99 was 23 ms against 21 quiet.

By itself this did not reduce the main job's CPU time. Its requests have few files, so their cost was the transaction.
Sharing one every 40 ms took them from 32,700 to 3,500.

## Many requests for one file

`queue_recalls` reads all requests of a file to choose the job's owner, so N requests cost N² in all. A new request now
only compares itself with the current owner. A cancel, and a request for a file that is on disk, still read them all.
