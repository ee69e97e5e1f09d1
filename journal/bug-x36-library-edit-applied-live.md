# X36: `up` applied an edited library directory beside a running tape server

**Found by** an independent black-box test of backup and restore, run by a model.

**Symptom.** A crashed tape server restarted on the new directory while the other wrote to the old one, and files became `LOST`.

**Cause.** `up` deferred only the settings and the fields of running nodes. A crashed buffer node would likewise have moved to a
stale copy.

**Fix.** While any node of the machine runs, `up` defers and lists every edit of its nodes, libraries and `secrets_directory`.
Other machines' entries still apply, because a restarted node needs their current addresses.

An independent test of this fix, run by a model, found that it broke the documented move of a disk: after a stop, a copy and the edit,
`up` restarted the nodes on the previous directory, so that the machine's next restart would have used an outdated copy. A directory
that no node uses now moves at once if the new one has all of its files.

**Tests.** `test_crashed_node_restarts_on_its_previous_disk`, `test_stopped_nodes_move_only_to_a_complete_copy`.
