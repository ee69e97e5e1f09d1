# X11: an inventory without a current member created a second catalog

**Found by** the project's own analysis of member changes, and reproduced by an independent black-box test of recovery, run by a model.

**Symptom.** `up` on three new machines exited with 0, and their members created an empty catalog.

**Cause.** `up` asked only the listed members and the machine's previous ones, and none of them knew the catalog.

**Fix.** A node answers `/healthz` only after it has joined a catalog, and `--update-members` presumes one. On either evidence, `up` starts
a new member only if a listed member answers with a catalog. With every node stopped, plain `up` on new machines has the same inputs as a first
installation; the nodes then refuse the empty catalog as older than what they have seen (R7).

That refusal also stopped the documented restore on replacement machines with new member names, as an independent test of the fix,
run by a model, confirmed. `up` now refuses only while a node is still connected to a catalog, which takes `lease_timeout_s` to
find out. Otherwise the member starts, with a lasting mark that keeps all members from creating a catalog
(`test_replacement_of_an_unreachable_catalog_creates_no_second_one`).

**Cost.** The first `up` of a member's machine takes up to 1.4 s longer if other machines do not answer.

**Test.** `test_inventory_that_names_no_current_member_is_refused`.

**With every node stopped.** The secrets are the only state that a new machine receives, so they now carry the evidence. Members record each list in
`catalog-members.jsonl`, and any other node records the inventory's once it has joined a catalog. Empty members create a catalog only if none is recorded, or if they
are exactly the recorded members, whose catalog then no longer exists. The tests are `test_inventory_that_names_no_current_member_is_refused_while_every_node_is_stopped`
and the two after it.

**Impossible without a new installation step.** New machines with a copy of the secrets from before the first start, while no node runs, have exactly the inputs of the
documented first installation. A flag that permits the creation would tell them apart, and would break every existing installation script. The first earlier node
that starts halts such a catalog (R7). The test's case `old_secrets` is an expected failure.

## Replacement machines with the recorded names

**Found by** an independent black-box test of the operator's tools, run by a model.

**Symptom.** Step 1 of the restore, on replacement machines with the lost members' names and addresses, created an empty catalog while the
other machines were down. It acknowledged writes and answered 404 for every file. Its nodes then halted the restored catalog.

**Cause.** The rule above let exactly the recorded members create a catalog. Their catalog still exists, in the backups.

**Fix.** Any recorded list forbids the creation, and an empty member reads the record each time, not only at its start. A list is recorded only after
a catalog has elected a primary, so an interrupted first start still finishes. Step 1 now uses `--catalog-only`, so that no node joins
an empty catalog even with secrets from before the first start.

**Cost.** A cluster of an inventory that is erased in order to start afresh needs new secrets.

**Test.** `test_replacement_machine_with_the_lost_members_name_waits_for_the_restore`, `test_first_start_finishes_after_an_interruption`, and
`test_recorded_members_that_are_all_empty_create_a_catalog_only_with_new_secrets`, which replaces a test that required the creation.
