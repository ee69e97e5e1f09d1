# X164: a new library could put two pools of a class into one failure domain

**Found by** an independent black-box test of the operator's tools, run by a model, as a lead.

**Symptom.** After `fta tape add` had put tapes of `pool-0` into a failure domain, a new library there could start with
tapes of `pool-1`, so that domain could get both copies of a file.

**Cause.** `register_drives` created a library's initial tapes without the check of `add_blank_tapes`. `up` checks only the
pools that the inventory names.

**Fix.** Both call `check_tape_placement`, and the tape server exits with its error. It checks only the domain of the new
tapes, so a cluster that this bug has affected can add tapes elsewhere, and retire the misplaced ones.

**Cost.** None.

**Tests.** `test_new_library_cannot_put_two_pools_of_a_class_into_one_failure_domain` and
`test_shared_failure_domain_does_not_prevent_tapes_in_another_one`.
