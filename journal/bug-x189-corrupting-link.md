# X189: a link between two nodes can change the bytes of a read or an upload

**Found by.** An independent black-box test of the core, run by a model. The upload's case was found during the fix.

**How it showed.** A relay between a gateway and the node with the replica flipped one bit. A range got 206 with wrong
bytes, and a whole file was cut short only after the wrong byte. An upload without a `Digest` got 201 if both of its
replicas were remote and had the same error.

**Cause.** The sending node verified each block, and sent it without a checksum. The receiver checked only the Adler-32
of a whole file, at its end. A gateway compared the two replicas of an upload only with each other.

**Fix.** Each block's part of a range is followed by a CRC32C that also covers the file id and the offset, so a corrupted
request is detected too. `Peers::Reader`, which serves every remote read (downloads, pushes, archival and copies), checks
it before it returns the part. A mismatch counts as a failed connection, so the read continues from the next replica.
A gateway computes an upload's Adler-32 itself, and both replicas must match it.

**Cost.** 4 bytes for each block, a CRC32C on both nodes, and an Adler-32 on the gateway for each upload. In two runs of
release builds on a busy machine, with a 262 MB file in tmpfs, the two nodes took 1.43 and 1.55 CPU seconds per GB of a
proxied range, against 1.28 and 1.43 before. The change for uploads was within the noise. The protocol changes: nodes of
this and an earlier version cannot read from each other, and get errors. An upgrade already stops the whole cluster.

**Test.** `tests/system/test_corrupting_links.py`, and `PeersTest` in `local_replicas_test.cc`.

**A review**, run by a model, found the link from a tape server to the node that relays a deleted copy. Only the command's Adler-32
covered it, so a change of +1, -2 and +1 in three bytes was extracted with status 0. The tape server now appends a CRC32C, and the
relay sends the last bytes only if that matches. Cost: a CRC32C on both nodes. Test:
`test_extraction_fails_after_a_corruption_that_keeps_the_adler32`.
