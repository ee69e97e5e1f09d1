# X61: a resumed download mixes two versions

**Found by.** An independent black-box test of the clients, run by a model.

**How it showed.** A replacement cut a download. `davix-get` and rclone resumed it without `If-Range`, and exited 0 with
bytes of both files.

**Cause.** A range request does not say which file its client has begun, and the resume can reach another gateway.

**Fix.** Before it closes a response early, the gateway records the user, path, file and offset in the catalog. For an hour,
that user's unconditional request for the rest gets 412 if the path has another file. Other ranges and users are served as
before, and `fta get` now sends `If-Range`. A gateway that is killed records nothing, so a client that resumes after both a
crash and a replacement, or that reads a file as several independent ranges, still needs `If-Range` or a checksum: the server
cannot tell that from a new reader. Cost, not measured: one more batched catalog call for each unconditional single range
that does not start at 0.

**Test.** The first two tests of `tests/system/test_interrupted_reads.py`.

**A first version** also refused a range that ended beyond the cut response. The history checker's ordinary range reads met that
on seeds 1104 and 4002. A range now counts as the rest only if it is open or has that response's end.
