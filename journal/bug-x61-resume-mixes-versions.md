# X61: a resumed download mixes two versions

**Found by.** An independent black-box test of the clients, run by a model.

**How it showed.** A replacement cut a download. `davix-get` and rclone resumed it without `If-Range`, and exited 0 with
bytes of both files.

**Cause.** A range request does not say which file its client has begun, and the resume can reach another gateway.

**Fix.** Before it closes a response early, the gateway records the user, path, file and offset in the catalog. For an hour,
that user's unconditional request for the rest gets 412 if the path has another file. Other ranges and users are served as
before, and `fta get` now sends `If-Range`. A gateway that is killed cannot record the cut, so the reads of curl, Wget, rclone
and davix are also recorded before their first byte, and count as cut until they end. Cost, not measured: one more batched
catalog call for each unconditional single range that does not start at 0, and two batched commits for each GET of those clients.

A second test, run by a model, found two more ways. A resume after a lost connection preceded the record of the cut, which the
advance record covers. And rclone answered the 412 by repeating its original range, which truncated a larger version; that
repeat now gets 412 for a minute, even if the new version has the same size.

**Still open.** Another client's resume after both a crash and a replacement. Recording all reads would end that, at two commits
for every GET; that was not tried. Independent ranges need `If-Range` or a checksum: the server cannot tell them from a new reader's.

**Test.** `tests/system/test_interrupted_reads.py`; the case `other` is an expected failure.

**A first version** also refused a range that ended beyond the cut response. The history checker's ordinary range reads met that
on seeds 1104 and 4002. A range now counts as the rest only if it is open or has that response's end.

**A regression**, found by a review that a model ran: the record was renewed between two blocks, so a catalog outage longer than
`catalog_wait_s` cut those clients' running downloads, and rclone's uploads. Renewals now run in the background. A transfer waits
only for one that is 30 minutes late, so that a read's record cannot expire while its gateway is cut off from the catalog. Test:
`test_recorded_transfer_outlasts_a_catalog_outage` in `tests/system/test_long_operations.py`.

**A third test**, run by a model, found three more ways:

| Case | Cause | Fix and cost |
|---|---|---|
| The connection is lost in the last megabytes | A successful write to the socket closed the record | A complete download counts as cut at its end. For an hour after it, that user's unconditional resume of another version within the last 64 MiB gets 412, also if it belongs to a new download. One catalog row for each download, and no additional commit |
| rclone repeats its ranges after a gateway's crash | The rule for repeats ignored open records | It reads them, for 15 minutes. That long, rclone cannot download a new version of the same size in parallel ranges after a cut. The ranges of a complete download are refused only for a minute after a refused resume, which costs a second catalog call for each of its ranges |
| The file is replaced between rclone's listing and its parallel ranges | rclone trusts the listed size, and ignores `ETag` and the size in `Content-Range` | See below |

Tests: `test_complete_read_restricts_only_its_unconditional_resume` and `test_rclone_does_not_repeat_its_range_after_a_gateway_crash`.

**A review**, run by a model, refuted the claim that rclone's ranges equal a new reader's: they follow its PROPFIND. The catalog now keeps, for an
hour, the file that a user's rclone last looked up at a path (also with HEAD, as its `http` backend does), and the creation time of the newest file in its last listing of a directory. A range
of a file that neither included gets 412, and rclone's next attempt lists again. Cost: a batched commit and a row for each such PROPFIND, and a
catalog call for each range. Still open: that user lists the directory again in between, the listing is over an hour old, or an older file is moved
over a listed one. Test: `test_rclone_does_not_apply_a_listed_size_to_a_larger_version`, whose last case is an expected failure.
