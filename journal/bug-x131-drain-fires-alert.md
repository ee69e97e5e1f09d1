# X131: a drain fires `FtaBufferFullSoon`

**Found by.** An independent black-box test of the operator's tools, run by a model.

**How it showed.** Draining one node of an empty, idle cluster fired the critical alert.

**Cause.** The rule extrapolated the available bytes, which fall in one step when a node drains or dies.

**Fix.** The fill rate is the lower of that fall and the growth of unarchived and pinned bytes, which does not depend on
nodes.

**Test.** `buffer that does not fill` in `deploy/alerts_test.yml`.
