# X152: the source of a running push was evicted

**Found by** an independent black-box test of the clients, run by a model.

**Symptom.** A release during a push made it fail after the destination had received every byte, if that reported MD5.

**Cause.** A push reads its file once for each redirect and each checksum other than Adler-32. Nothing held the replica between the
passes, as in X60.

**Fix.** The push holds the replica from its start to its end. Cost: one thread for each push, and one renewal a second.

**Test.** `test_source_of_a_push_is_not_evicted_between_two_passes` in `tests/system/test_third_party_copy.py`.
