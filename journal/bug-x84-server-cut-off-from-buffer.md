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

**A path that passes probes but no data.** With a firewall rule that drops only large packets, the server kept an archive
job for good: each fetch timed out, and the same mount claimed the job again. A recall did move in that run, without an
alarm. A transfer step that fails after at least three quarters of `idle_timeout_s` now pauses the server's drives, under an
alarm. The flag is set before the mount ends, or the drive would get the work back. Cost: 6 s and a mount cycle of the
server's drive time for each timeout. The server then takes work again, so a file can still be delayed by a few timeouts.
The test is `tests/system/test_tape_data_path.py`.
