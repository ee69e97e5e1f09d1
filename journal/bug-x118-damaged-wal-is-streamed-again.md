# X118: one member's damaged WAL page overwrote the intact copies of the others

**Found by** a reading of the code during the fix of X22, by a model, and reproduced with the test below.

**Symptom.** A page that all members had replayed was zeroed on one of them. That member was promoted, or it was the primary and its standbys
reconnected. After a crash of all members before their next checkpoint, the later commits were gone, or no server opened.

**Cause.** A WAL receiver always streams from the start of a segment, and overwrites its own file without checking what it has already replayed.

**Fix.** The library that PostgreSQL preloads replaces the receiver's bytes before the replay position with the member's own, from the parent
timeline's segment after a promotion. The damage thus stays on one member, which the election tolerates. A periodic check of the WAL was
rejected, because it leaves the time between two checks.

**Cost.** A standby reads up to 16 MiB of its own WAL at each reconnection. A reconnection no longer repairs its own damaged page by chance.

**Test.** `test_damaged_wal_page_that_is_streamed_again_loses_no_commit`.
