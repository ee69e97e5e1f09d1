# X177: a user's recall blocks the repair and repack of its file

**Found by.** An independent black-box test of the core under load and faults, run by a model.

**How it showed.** A tape had a deleted file and a damaged copy of a live one, which a user had staged. If other users' pins
filled the recall space, neither the repair nor the reclaim happened. After an outage of the drives they stalled for good, with
an empty buffer.

**Cause.** A file has one recall job. The user owned it, on the other copy's tape, so it needed recall space. A rewrite took
such a job over only from a blocked user (X86). The leader's reserve for the late repack then took that recall space itself.

**Fix.** While some queued file exceeds the free recall space, the leader records the size that fits. A rewrite takes over the
jobs of larger files that it needs, and returns them when they fit. A job keeps its age through these changes. Cost: one
partial index, and a pass over the recall queues in each tick.

**Test.** `test_recall_that_lacks_space_does_not_delay_the_rewrite_of_its_file` in `tests/system/test_reclaim_progress.py`,
and `test_repair_does_not_wait_for_recall_space` in `tests/catalog/test_repack_admission.py`.
