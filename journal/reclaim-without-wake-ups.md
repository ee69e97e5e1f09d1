# The reclaim deadline without wake-ups

## Problem

With full pools and all wake-ups dropped, the checker's seeds 4012, 5028, 5052 and 5212 returned tape space 35 to 42 s after
the clients stopped, against a deadline of 30 s. In a repeat of the four, only 5028 failed, with 41.7 s. The others took 5 to
7 s: the result depends on whether the run ends just after the filler's deletes, with dead bytes on every tape.

## Cause

The suspects were the grace period, the purge pipeline and the shared commits, because they were new. All were wrong guesses.
A timeline of the catalog, sampled every 30 ms, shows the purge done after 0.4 s, and no wait for a grace period on the
critical path. A full pool repacks one tape at a time, and each repack needs a read mount and usually two write mounts in
sequence. **Each mount waited 1 to 2 s for its order** and then ran for 0.1 s: the server's poll (1 s), a heartbeat (0.5 s) and the
tape server's poll (2 s). The [earlier fix](fault-campaign-election.md) had shortened only the leader's polls.

## Options

| Option | Verdict |
|---|---|
| Poll quickly after any mount, as the maintenance tasks do after any work | Busy tape servers would always poll, which wake-ups were introduced to avoid |
| Poll at once when a heartbeat reports orders | Leaves a mean of 0.75 s for each mount; not built |
| **Poll quickly after an order that came without a wake-up** | Chosen. Any wake-up ends it, so it costs nothing while they arrive |
| The same for the buffer nodes' notices | Not needed. Their wake-ups are paced, so in a large cluster a late one would look lost |

Two pools of 12 tapes with 150 files of 500 kB, every eighth deleted; the time until no tape has dead bytes. One run each, on a
busy machine:

| | With wake-ups | Without |
|---|---|---|
| Before | 10.0 s | 36.9 s |
| After | 10.0 s | 13.1 s |

`test_reclaim_deadline.py` has this scenario, which failed before the change.
The four seeds then passed on an 8-core VM, in 8 to 9 s. Four new seeds with the same conditions (6068, 6072, 6088 and 6092)
took 8 to 16 s.
