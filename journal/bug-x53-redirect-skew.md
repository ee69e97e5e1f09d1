# X53: A redirect from a node with a slow clock ends in 401

**Found by.** An independent black-box test of sizes and clocks, run by a model.

**Symptom.** With one buffer node 6 minutes behind, `fta get` of a large file exited with status 1.

**Cause.** The signer computed the URL's expiry with its own clock, and the receiver checked it with another.

**Fix.** Heartbeat answers carry the primary's time, which both nodes use. Since a failover can step that clock, `fta` also
repeats a download whose signed URL is refused.

**Test.** `test_redirect_of_a_node_with_a_slow_clock_is_valid` in `test_revocation_timing.py`;
`ClientTest.DownloadIsRepeatedIfItsSignedUrlIsRefused`.
