# X9: clients delete the previous version after a refused upload

**Found by.** The project's own documentation, as a limit, and an independent black-box test of the clients, run by a model.

**How it showed.** With a full buffer, `rclone copyto` and `gfal-copy -f` over an existing file left no version.

**Cause.** Debian 12's clients were run against a stub server that answered PUT with 400, 401, 403, 404, 405, 409, 412, 423,
500, 503, 504, 507 or a closed connection. rclone sent DELETE after every one. `gfal-copy -f` sent DELETE before the PUT.

**Fix.** For rclone, the gateway records the file that a failed upload would have replaced, and refuses that user's DELETE of
it for 30 s. The rule depends on `User-Agent`, because another client's DELETE after a refusal is meant. A gateway that dies
cannot record a failure, so rclone's upload is also recorded at its start, which costs two batched commits. If it reaches no
gateway, the server sees only a DELETE like that of `rclone deletefile`.
For gfal2, see below.

**Test.** `test_refused_upload_keeps_the_previous_version` in `tests/system/test_client_defects.py`.
`test_rclone_cleanup_after_a_gateway_crash_keeps_the_file` covers the crash.

**A second test**, run by a model, lost the previous version in a catalog outage, because the DELETE overtook the delayed record
of the failure. The record from the upload's start now lasts until that one commits. An upload that begins during the outage
has no such record, and failed before its handler, in the check for revocations. The gateway now queues the record of that
failure too, and refuses the DELETE itself until the record commits. Test:
`test_rclone_cleanup_after_an_upload_during_a_catalog_outage_keeps_the_file`.

**A third test**, run by a model, lost the previous version when the token expired at the PUT: rclone renewed it for the DELETE. A
correctly signed token that expired within the last hour now suffices for the record. Test:
`test_rclone_cleanup_after_its_token_expired_keeps_the_file`.

It also suspected that rclone deletes the new version if the 201 is lost, which a relay confirmed. The upload's record now lasts
until rclone's PROPFIND of the file, which follows each upload that it saw succeed. Cost: a batched commit for each of its
PROPFINDs of a file. Test: `test_rclone_cleanup_after_a_lost_response_keeps_the_file`.

**A review**, run by a model, listed more uploads that leave no record: the PUT is lost or refused for `max_connections`, or its
token is revoked or cannot be verified. This journal had claimed that the DELETE then equals a deliberate one. A trace of rclone 1.60
refuted that:

| Command | Requests |
|---|---|
| `copy`, `copyto`, `rcat` with a failed PUT | PROPFIND, **MKCOL of the parent**, PUT, DELETE after 1 s |
| `deletefile`, `moveto` | PROPFIND of the file, DELETE |
| `delete`, `move`, `sync` | PROPFIND of `directory/`, any transfers, DELETE |

The catalog now counts each user's MKCOLs of an existing directory that no PUT or MOVE has followed. While one is left, for at most 15
minutes, rclone's DELETE of a file there gets 412. A later listing or PROPFIND of the file lifts that, so a delete after `rclone mkdir`
works. Cost: one more batched commit for each MKCOL, PUT, MOVE, PROPFIND and DELETE of rclone. A deliberate DELETE during that user's
uploads to the directory waits up to 1 s for them to arrive, and can then be refused. With 300 uploads and 40 deletes, `sync
--delete-during` had no refusal at the default of 4 transfers. At 32 it had 32, and succeeded in rclone's second attempt. Tests:
`test_rclone_cleanup_after_a_lost_upload_keeps_the_file` and the three after it.

**A fourth test**, run by a model, lost the file when rclone learned of the failure after the 30 s, and when another user replaced the file
before the DELETE. A recorded failure now also protects its path for an hour, until rclone looks it up again. Test:
`test_late_rclone_cleanup_keeps_the_file`.

**gfal2: tried and failed.** On its connection, the DELETE of a single-file `gfal-copy -f` follows three PROPFINDs (four with `dav://`), where that
of `gfal-rm` follows one (two). An attempt answered the former with 202 and deleted nothing, which kept the previous version. But a test that a model
ran made `gfal-rm` get that 202 for a file that stayed: through HAProxy with `http-reuse always`, and with `--bulk` and the parent listed twice. With
`-r` or `--from-file` over `http`, the requests equal those of `gfal-rm` anyway. Since a wrong guess breaks P3, the attempt was undone.

The same test lost the file to the cleanup of `gfal-copy --just-copy`, which sends no DELETE first. A failed PUT of that client now protects the
file for 30 s (`test_gfal_cleanup_after_a_refused_upload_keeps_the_file`). It also measured more of the MKCOL rule's cost: beside the same user's `rclone copy --transfers 64` to the directory, with
a round trip of 40 ms, `rclone delete` failed all three attempts, because some PUT was always in transit. A MKCOL names no file, so a count cannot tell
a delayed PUT from a lost one. Counting only the MKCOLs from before the DELETE would end the guard for every parallel upload, because later PUTs
consume those. The rule stays, since a refused delete is reported and loses nothing.

**Still open.** Each case has an expected failure in `tests/system/test_client_defects.py`.

| Case | Why |
|---|---|
| An unrecorded upload of rclone directly under the remote's `url` | rclone sends no MKCOL, so the requests equal those of `rclone delete` |
| Another rclone of that user lists the directory or the file just before the cleanup | The same |
| `gfal-copy -f` deletes before its upload | See above |
| `rclone delete` fails beside that user's many parallel uploads to the directory | See above |
| `rclone moveto` deletes its destination, and the MOVE is then refused | Not attempted. The DELETE precedes the MKCOL |
| `rclone move` and `copy` take a file of the same size for equal | With a plain WebDAV remote, rclone compares no time and no checksum |
| `gfal-copy -r` exits 0 after a refused upload, and does not escape local names | It continues after any error, and removes `#` and what follows before it sends the request |
