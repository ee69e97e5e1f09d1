# X219: an idle buffer's status offers the repack headroom to uploads

**Found by.** A comparison of the status with the accepted uploads, run by a model.

**How it showed.** An idle buffer reported 27 MB of `ingest_available_bytes`, and accepted 18.4 MB of small files.

**Cause.** A node's sole upload may take the repack headroom (X81). An idle node reported what that upload could reserve,
although the headroom applies from the second one on.

**Fix.** Each node also reports that difference, as `sole_upload_bytes`, and the status subtracts it. Admission and placement
are unchanged, so one large upload can exceed the status's figure.

**Test.** `test_idle_buffer_does_not_offer_the_repack_headroom` in `tests/system/test_available_space.py`. The test of an
impossible deadline expected the wrong 27 MB, and now expects 18.9 MB.
