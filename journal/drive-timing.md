# Timing of the simulated drive

**Problem.** At 400 MB/s a 256 KiB block takes 655 us, and a sleep returns 50 to 100 us late. The drive must reach its
cap, yet idle time must earn no credit.

**Options.** One drive wrote 1.2 GB in 256 KiB blocks and flushed (`flush_s` 0.1); three alternating runs each.

| Variant | Share of the rate cap | Flush |
|---|---|---|
| Sleep for each command's duration | 84.5, 85.6, 85.7% | 0.100 s |
| Deduct the previous sleep's overshoot, no early writeback | 100.0% in all | 0.239, 0.273, 0.325 s |
| Deduct the overshoot, start writeback every 8 MiB (chosen) | 100.0% in all | 0.100 s |

A token bucket, or a deadline that may lag the clock by a few milliseconds, was rejected without a run: it would also
hide the caller's time between commands, which is idle credit. The overshoot is capped at 10 ms, or a paused process
would wake up with a burst.

**Consequence.** Every microsecond between two commands is lost, so the drive's thread only moves raw bytes. Encoding,
checksums, network and catalog calls run on other threads in both directions.
