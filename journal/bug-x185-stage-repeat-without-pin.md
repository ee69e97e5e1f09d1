# X185: A stage repeat with a longer lifetime leaves the file COMPLETED without a pin

**Found by.** An independent black-box test of the clients, run by a model, as a lead.

**Symptom.** After a pin of 1 s had expired, a repeat under the same `Idempotency-Key` asked for 10 hours. It got 201 and
`COMPLETED`, but no pin. An exact repeat also gets no pin, which is correct: it returns the first outcome and changes nothing.

**Cause.** `merge_stage_targets` added the extension to the pin's expiry, which is null once the pin has ended.

**Fix.** A call that is not an exact repeat submits again the listed members that are completed and no longer pinned. They keep their
spellings and the longer lifetime. The same applies to a key that is reused after its outcome has expired.

**Cost.** One more index lookup for each file that is added to an existing request, as by the later parts of a long list.

**Test.** `test_stage_repeat_with_a_longer_lifetime_renews_an_expired_pin` in `test_repeated_requests.py`.
