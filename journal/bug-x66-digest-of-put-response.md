# X66: a push ignores the checksum in the answer to PUT

**Found by.** An independent black-box test of earlier leads, run by a model.

**How it showed.** The destination reported the `Digest` of other bytes in its 201, and the push succeeded.

**Cause.** Only the answer to HEAD was verified.

**Fix.** The checksums of an answer without a body are verified too, except the `Content-*` fields, which describe that empty
body.

**Test.** `test_push_verifies_the_digest_in_the_response_to_put` in `tests/system/test_third_party_copy.py`.

**The fix was incomplete.** An independent test of the fix, run by a model, got a success despite a wrong `Digest`
if the answer had a body such as `Created`, or an empty one without `Content-Length`. The checksums must now match the file or
the answer's non-empty body. Test: `test_digest_in_the_response_to_put_describes_the_file_or_the_body`.
