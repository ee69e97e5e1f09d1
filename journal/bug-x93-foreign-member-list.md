# X93: one member on another cluster's disk stopped the catalog

**Found by** an independent black-box test of the election, run by a model.

**Symptom.** The other members adopted and saved the foreign member list, which named none of them. Neither a restart nor
`force-promotion` helped.

**Cause.** `election.json` did not say to which cluster it belonged.

**Fix.** It has the cluster's id. A member with another id ignores all messages, so the others ignore it too; it keeps its
data and shows the cause. A file of an earlier release counts as foreign if it has the address of none of the inventory's
members. The check is made at the supervisor's start only.

**Review.** An independent test of the fix, run by a model, exchanged the data directory under a running supervisor. The stall rule discarded
the other catalog's data, because the supervisor had cached its own system identifier. It now reads the identifier for each comparison,
and uses the cached one only if `pg_control` is damaged.

**Tests.** `test_member_on_the_disk_of_another_cluster_stays_out`, `test_disk_of_another_cluster_that_appears_under_a_running_supervisor_is_kept`.
