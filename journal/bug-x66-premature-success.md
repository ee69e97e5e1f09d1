# X66: a push accepts a premature 200

**Found by.** An independent black-box test of the clients, run by a model.

**How it showed.** The destination sent `100 Continue` and 200 without reading the body, and the push reported success.

**Cause.** An early answer was noticed only if a write failed, and a body that fits in the socket buffers fails none.

**Fix.** The push looks for a final response before it sends the last block. A 200 that arrives after that block cannot be
told from a real one; only the checksum from HEAD, which is required by default, covers that.

**Test.** `test_push_fails_if_success_comes_with_100_continue` in `tests/system/test_third_party_copy.py`.
