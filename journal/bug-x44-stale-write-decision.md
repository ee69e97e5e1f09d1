# X44: an upload just after a delete overwrote the emptied tape

**Found by** independent black-box tests, run by a model.

**Symptom.** The last file of a partly written tape was deleted, and a file that arrived within about 0.2 s overwrote
it, with thousands of blank tapes free.

**Cause.** The leader chose the tape to append to it. `reclaim_tapes` then made it scratch, and `create_mount` applied
the decision to the new generation, whose end of data is 0.

**Fix.** A decision carries the generation that it was made for, and the grace period that must have passed.
`create_mount` checks both under the tape's row lock. That suffices for the whole mount: only a new generation puts
deleted files behind the end of data, and none begins while a mount exists.

**Test.** `test_decision_for_an_earlier_generation_is_skipped` in `tests/catalog/test_grace_period.py`, and
`WriteDecisionCarriesItsPreconditions` in `src/scheduler/grace_period_test.cc`.
