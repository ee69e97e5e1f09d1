# X143: no member was verified after the wraparound of transaction ids

**Found by** a test for a lead of an independent black-box test, run by a model: a false verdict of damage under subtransactions near the wraparound.

**Symptom.** Every pass failed with `cannot retrieve commit timestamp for transaction 0`. A member that restarted could therefore not lead, until a vacuum had frozen all
databases beyond the wraparound.

**Cause.** The check for lost commits looked up every id without a commit, including the three that PostgreSQL skips at each wraparound.

**Fix.** It omits those ids. The lead's own verdict came from the check of the files that X58 has since replaced, and the test has not shown it.

**Test.** `test_members_are_verified_under_subtransactions_across_the_wraparound_of_transaction_ids`.
