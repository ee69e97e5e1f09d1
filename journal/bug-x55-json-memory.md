# X55: JSON bodies take 47 times their size

**Found by.** An independent black-box test of access control, run by a model.

**Symptom.** With any token, one refused body of 64 MiB took 3.1 GB in a gateway, which kept that memory.

**Cause.** The budget counted only the body's bytes. The whole tree was built and copied before the scope and the item count
were checked, and glibc kept the freed memory in each thread's arena.

**Fix.** Bulk calls check the scope, validate and count in a pass that builds nothing, and then build one item at a time.
What a handler keeps is charged to a second budget of 512 MiB, and a large request ends with `malloc_trim`. Two first
versions exceeded the budgets: a body that grew by reallocation left its copies resident (539 MiB for a budget of 256), and a
refused request returned its charge before its memory (1,030 MiB for 768). A body is now parsed twice, and fewer maximal
calls run at once. A stage request of a million files peaked at 356 MiB.

**Test.** `test_body_memory.py`, `PathListsTest`, `ServerTest.LimitsTheMemoryOfParsedBodies` and `bulk_items_fuzz`.
One test caps the gateway's growth at the sum of the two budgets: with `RLIMIT_DATA` for one request, and by the kernel's peak of
resident memory for eight. Its first version applied `RLIMIT_DATA` to the eight, and failed in some runs. That limit counts address
space: in four measured runs it peaked at 786-788 MiB while 60-211 MiB were resident, and resident memory peaked at 379-382 MiB.
