# X14: a member whose starts failed slowly was rebuilt late

**Found by** `test_member_that_cannot_start_is_rebuilt_although_the_primary_keeps_changing`, which timed out on a loaded machine.

**Symptom.** At a load average near 130, each failed start took about 5 s. The rebuild began after 56 s in one run, and not within 60 s in another.

**Cause.** A rebuild needed twenty failed starts, however long they took, and the stall detector does not count time spent waiting for the disk.

**Fix.** A repeated failure counts once for each second since the previous one, up to one stall.

**Test.** `test_member_whose_starts_fail_slowly_is_rebuilt_after_few_of_them`.
