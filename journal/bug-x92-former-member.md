# X92: a former member could not be added again

**Found by** an independent black-box test of recovery, run by a model.

**Symptom.** `up --update-members` waited without limit once all members of its saved list had been replaced.

**Cause.** A member sent messages only to those in its list.

**Fix.** Until it has caught up, it also sends them to the inventory's members.

**Tests.** `test_update_adds_a_former_member_whose_saved_list_has_no_current_member`.
