# X93: one member on another cluster's disk stopped the catalog

**Found by** an independent black-box test of the election, run by a model.

**Symptom.** The other members adopted and saved the foreign member list, which named none of them. Neither a restart nor
`force-promotion` helped.

**Cause.** `election.json` did not say to which cluster it belonged.

**Fix.** It has the cluster's id. A member with another id ignores all messages, so the others ignore it too; it keeps its
data and shows the cause. A file of an earlier release counts as foreign if it has the address of none of the inventory's
members. The check is made at the supervisor's start only.

**Tests.** `test_member_on_the_disk_of_another_cluster_stays_out`.
