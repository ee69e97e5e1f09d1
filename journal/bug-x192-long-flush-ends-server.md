# X192: a long flush of a tape ends its server

**Found by.** A model that reviewed the watchdog, by reading. It is reproduced in a unit test only.

**How it showed.** The sync of a large batch on a slow library disk counted as a stall, although an erase of that size did not.

**Cause.** The sync was outside any expected wait.

**Fix.** It gets 1 s for each 10 MB written since the last one, like the sync of a replica. Cost: a sync that hangs is found
later by that time, 53 minutes for a batch of 32 GB. Its files stay in the buffer meanwhile.

**Test.** `SyncIsExemptFromTheWatchdogInProportionToItsBytes` in `src/tape/simulated_drive_test.cc`.
