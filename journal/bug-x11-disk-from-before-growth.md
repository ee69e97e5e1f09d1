# X11: a disk from before the growth from one member led a second history

**Found by** the project's own analysis of the election, and reproduced by an independent black-box test of recovery, run by a model.

**Symptom.** After a restart of all, the first member led alone from its earlier disk. The others adopted its list and were rewound.

**Cause.** A list of one member needs no other member for rule 2 or for a quorum, and its new term made it the newest list.

**Fix.** Rule 13 of docs/election.md. A member with a list of one or two also waits for the inventory's members, and so learns the real list.
If its inventory is as old as its disk and no other member runs, it has the same inputs as a catalog that never grew, and must lead. The
others then ignore it, and it stops at their first message. Its copy is kept for the operator, because it can have commits of its own.
The same case after a growth from two needs the second member to have missed the growth too, and is not detected.

**Cost.** A sole member that restarts with a larger inventory waits until the new members run, or for `force-promotion`.

**Tests.** `test_disk_from_before_the_growth_from_one_member_loses_no_commit`. The simulation now grows lists of one and two, and detects
the mutation `ignore_grown_inventory`.

**An old inventory too.** A member that has caught up now appends each new list to `catalog-members.jsonl` in the secrets directory, before it saves
`election.json`. Rule 13 uses that list, so an old disk no longer needs a current inventory. It costs one sync for each change of the list.
The test is `test_machine_from_before_the_growth_does_not_lead_while_the_others_are_down`.

**Review.** An independent test of that fix, run by a model, found that the recorded list counted only if it was longer than the inventory's. With an old
inventory of as many members, whose others had never joined but were running, the old disk led alone. The recorded list now wins a tie; the test is
`test_disk_from_before_the_growth_does_not_lead_with_the_unused_members_of_an_old_inventory`. A member that cannot read the file does not start, as with any other
file of the secrets, because ignoring it would bring this bug back.

**Impossible.** If the secrets directory is as old, and no other member runs, every input of the member equals that of a single member that has never
grown, which must lead. Any node that has seen a later commit halts that catalog (R7). The test's case `old_secrets` is an expected failure.
