# X92: `up --update-members` never ended if it replaced the primary

**Found by** an independent black-box test of recovery, run by a model.

**Symptom.** The command waited without limit and printed nothing.

**Cause.** It sent its request only to the inventory's members, and only the primary accepts it. It had no timeout, because a
clone can take hours.

**Fix.** It learns the other members from the answers, and asks the primary. It fails with the cause after `start_timeout_s`
in which the list has not changed and no new member was catching up without a failure.

**Tests.** `test_update_replaces_the_primary`, `test_update_times_out_with_the_name_of_a_new_member_that_is_down`.
