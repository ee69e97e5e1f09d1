# X97: an outage of 3 to 4 s expired the leases of healthy nodes

**Found by** an independent black-box test of the election, run by a model.

**Symptom.** After all packets between the nodes and the members had been dropped for that long, some nodes were expired.

**Cause.** TCP's retransmission interval had grown to 3.2 s. The first nodes to return restarted lease time, while the others
still waited for their next retransmission.

**Fix.** After an outage, the nodes that were heard just before it do not count as silent for 3.75 s. Lease time keeps
running, so a node that has died meanwhile expires about as soon as before, and repeated outages do not extend its lease.

**Cost.** A scheduler leader that dies during an outage is replaced 3.75 s after its end at the earliest.

**Tests.** `NodesThatReturnOneRetransmissionAfterAnOutageDoNotExpire`, `RepeatedOutagesDoNotKeepTheLeaseOfADeadNode`.
