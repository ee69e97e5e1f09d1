# X165: an operator's call ran again after an upgrade, despite its Idempotency-Key

**Found by** an independent black-box test of the operator's tools, run by a model, as a lead.

**Symptom.** `add_blank_tapes`, sent to 36844ca and repeated after the upgrade, added its tapes twice. `start_migration` and
`remove_pool` ran again too.

**Cause.** The key of their stored outcome now includes the operation and its arguments, so the earlier outcomes were not found.

**Fix.** `find_legacy_outcome` looks them up under the former key. A migration cannot convert them: the keys are hashes.

**Cost.** One index lookup in each of these three calls.

**Tests.** `tests/catalog/test_released_outcomes.py`.
