# X84: a tape server that is cut off from the buffer nodes keeps its work

**Found by.** An independent black-box test of the tape tier, run by a model.

**How it showed.** A recall or an archival waited for as long as the partition lasted, with idle drives on another
server and no alarm.

**Cause.** A mount that could move no file ended as a success. The tape stayed loaded, so the same drive got the next
mount.

**Fix.** A server that reaches no live buffer node stops its mounts and takes its drives out of service, under an alarm.
It first waits until a dead node would have lost its lease. If it reaches some nodes, the fault can be that of the
others, so it only pauses while a file is blocked. The cost: up to a tenth of the drive time of each server that cannot
reach a live node.

**Test.** `tests/system/test_tape_progress.py` and `src/tape/buffer_link_test.cc`.
