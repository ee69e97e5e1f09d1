# X167: a second acceptance of one backup reused tape ids

**Found by** an independent black-box test of the operator's tools, run by a model, as a lead.

**Symptom.** A backup was accepted, tapes were added and written, and the same backup was restored and accepted again.
`fta tape add` then failed with `duplicate key value violates unique constraint "tapes_pkey"`.

**Cause.** Both acceptances advanced the tape ids by the same margin from the same value, and the second one recorded the
added tapes under the ids in their labels.

**Fix.** Tape ids advance by as much as the incarnations. Those start from the highest that a node of the machine has seen,
which includes the earlier margins.

**Cost.** None.

**Tests.** `test_second_acceptance_of_a_backup_reuses_no_tape_id`.
