# X55: A huge stage item breaks the catalog connection

**Found by.** An independent black-box test of names, run by a model.

**Symptom.** Three stage requests with one bad item of 34 MiB took gigabytes, and the gateway lost its catalog connection.

**Cause.** A bad item was sent as its key and as its spelling, each escaped twice, and parts were limited only by their item
count.

**Fix.** A stage request keeps the first 64 KiB of an item's text, so a poll reports a longer one truncated. A part ends at 4
MiB, and cancel charges its keys to the memory budget.

**Test.** `test_huge_stage_item_fails_alone` in `test_body_memory.py`; `PathListsTest.LargeItemsMakeShortParts`.
