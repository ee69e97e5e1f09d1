# X221: a pass that began before the promotion revoked `trust-member`

**Found by:** a CI run under load, in which `test_commit_that_every_copy_has_lost_causes_no_repeated_clones` failed once.

**How it showed:** All three copies had lost one commit. Just after its promotion, the trusted member was judged damaged again. Another damaged member then
had no copy to compare with, and was verified as a sole copy. The two differed in the commit's row, and that dispute needed a second `trust-member`.

**Cause:** Only a pass that is planned with a primary counts such damage as shared. One that began before `trust-member`, or between it and the promotion,
found the accepted damage again. The copies differed because the row had its hint bit in only some of them, which the test left to chance.

**Fix:** The trusted member ignores the damage that such a pass finds, unless the others outvote it.

**Cost:** Damage that arises between `trust-member` and the promotion is found one pass later.

**Test:** `TrustedVerifierTest` in `src/catalog_member/verifier_test.cc`. The system test is unchanged: a version that gave every copy
the same page was weaker, as an independent review by a model found.
