# X76: the status offers space that no upload can use

**Found by.** An independent black-box test of access and monitoring, run by a model.

**How it showed.** Every PUT got 507 while the status showed 30% available, so no alert fired.

**Cause.** The total ignored that an upload needs two failure domains. It also counted nodes that were not ready.

**Fix.** No domain counts for more than all others together, and only ready nodes count.

**Test.** `tests/system/test_available_space.py`, and `AvailableBytesNeedTwoFailureDomainsOfReadyNodes` in
`node_table_test.cc`.
