# X95: a restored member waited for members that no longer existed

**Found by** an independent black-box test of backup and restore, run by a model.

**Symptom.** With replacements under new names, no primary was elected.

**Cause.** Its `election.json` kept the former member list.

**Fix.** The restore removes the list, so the member starts from the inventory's.

**Tests.** `test_restored_member_forgets_members_that_were_lost_with_their_machines`.
