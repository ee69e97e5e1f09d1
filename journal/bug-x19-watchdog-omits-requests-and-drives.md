# X19: the watchdog omitted the threads of requests and drives

**Found by.** The project's own review of a frozen buffer node ([fault-campaign.md](fault-campaign.md#a-buffer-node-that-stopped-responding)).

**How it showed.** A stalled drive thread kept its mount, jobs and cartridge for good, because its server still sent heartbeats.
A stalled request, also one inside its gateway's hung disk, never got an answer.

**Cause.** A watch could not tell a stall from a wait for a client, a peer or a tape, so these threads had none.

**Fix.** Each connection, each drive and the threads of a mount now have a watch. Their intended waits are marked with
`ExpectedWait`: sockets, sleeps, the catalog and waits for helper threads. Any other time without I/O counts.

An operation on the buffer disk is such a wait with a timeout, after which the connection is closed and the upload can no longer
commit. The process stays: it already counts as down, it still serves from other nodes, and a thread in an uninterruptible
system call would keep it from ending anyway.

**Not watched.** A node's part of an audit, which lists whole disks, and the threads that move parallel ranges, whose sockets have
timeouts. A loop that sleeps between useless attempts counts as progress.

**Cost.** A few atomic stores for each I/O call, not measured. A request no longer survives a disk stall of over `idle_timeout_s`.

**Test.** `tests/system/test_watchdog.py` has stalls of five kinds of thread, a hung disk, and waits that must stop no node.
`src/common/progress_test.cc` has the counting rules.
