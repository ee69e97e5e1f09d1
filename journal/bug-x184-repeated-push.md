# X184: A pushing COPY ignores Idempotency-Key

**Found by.** An independent black-box test of the clients, run by a model.

**Symptom.** The repeat of a successful push sent the file again, and replaced a newer version at the destination.

**Cause.** A push changes nothing in the catalog, so nothing stored its outcome.

**Fix.** `record_push` keeps a record under the request's identity. An attempt claims the delivery before the write that completes
its PUT, and only one attempt can hold the claim. It gives the claim up if the destination has certainly stored nothing, and records a
success before it answers. A repeat returns that success. If it finds only a claim, as after a crash or a 504 from the destination, it
sends nothing, and succeeds only if HEAD reports the file's checksum.

**Cost.** Three catalog calls for a push with a key, and none without. If a delivery is in doubt and HEAD does not confirm it, the
client needs a new key: HTTP cannot tell a PUT that was lost from one that was overwritten.

**Test.** `test_repeated_push_*` in `test_third_party_copy.py`, and `tests/catalog/test_pushes.py`.

**A second test**, run by a model, paused an attempt before its PUT while a repeat delivered the file. The late attempt then sent all but
the last block, and XRootD, which truncates at the head of a PUT, kept a short file. An attempt now reads the record again just before
each head, for one more catalog call. A pause between that call and the head remains possible: only the destination could fence it.
Test: `test_late_push_does_not_truncate_the_file_of_its_repeat`.

**Still open.** That last window. `test_delayed_put_does_not_truncate_the_file_of_its_repeat`, an expected failure, delays the head in a relay.
