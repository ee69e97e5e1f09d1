# X77: read errors of a prefetch leave the copy healthy

**Found by.** An independent black-box test that followed up earlier leads, run by a model.

**How it showed.** A copy with a bad sector failed in six prefetches, and was never rewritten.

**Cause.** Errors were counted in the recall job, or in verify mounts. A prefetch has neither.

**Fix.** A prefetch counts like a verification. Its first error also requests a read-back, which confirms or refutes it.

**Test.** `tests/catalog/test_tape_failures.py`.
