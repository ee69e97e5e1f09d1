# X169: a former member could not be added again

**Found by** an independent test of X11's fix, run by a model.

**Symptom.** `up --update-members` made no progress on a machine whose member had been replaced, after the members of that time had been replaced too.

**Cause.** The last list that a replaced member records can have four names. Being longer than the inventory's, it replaced that list as the members that a
starting member contacts, so this one reached no current member.

**Fix.** The recorded list counts only where rule 13 needs it: if the list on the disk is shorter, and has one or two members. The member then contacts the
inventory's members too.

**Cost.** None.

**Test.** `test_update_adds_a_former_member_whose_saved_list_has_no_current_member[old_history]`.
