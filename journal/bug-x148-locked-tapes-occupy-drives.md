# X148: a paused tape server's cartridges occupied the surviving drives

**Found by.** The first progress windows of the project's history checker (seeds 1 and 9605).

**How it showed.** While one server of a library was paused, the other archived nothing for up to 24 s and a recall took 17 s.
Tapes of the other library, whose repacks waited for migrating files, kept deletes for up to 43 s of a deadline of 30 s.

**Cause.** The two cartridges in the paused server's drives were due for erasure, which outranks all other work. Each load waited
3.4 s for the cartridge's lock, and was repeated after 1 s at first. The backoff ends at 16 mount cycles, so enough locked
cartridges would keep a drive busy for good.

**Fix.** After two failed mounts of a tape that a server without a lease may hold, its erase and verify mounts wait for ten
times as long as one attempt on all such tapes takes. The wait ends when the server returns. A killed server holds no lock, so
the first attempt succeeds. Reads are not deferred, because their failure is what moves a recall to the other copy.

**Cost.** If the paused server is then killed and stays down, the erasure is late by up to that wait.

**Test.** `OverdueEraseOfALockedTapeLeavesTheDriveToOtherWork` in `src/scheduler/tape_failures_test.cc`.
