# The history checker accepted stalls

Once a fault had happened, it accepted 120 s without service, any 504 and any late reclaim, and its transient faults lasted about 10 s at most.
It now has [progress windows](../docs/promise-checks.md#progress-while-one-machine-is-faulty). These runs had at most 40 s of random faults, on 32
cores at load averages of up to 500.

| Build | Seeds | Result |
|---|---|---|
| Before the fix of X148 | 1, 9605 | Within the bounds, but gaps of 24 and 20 s led to [X148](bug-x148-locked-tapes-occupy-drives.md) |
| The same | 9602 | A false `no_progress`: the probe waited for the eviction of a file, which a repack apparently held for the faulty library. It now reads such a file from disk |
| The same, with that change | 9601-9603, 9606, 9607 | No violation |
| With the fix | 1; without the closing probes, 9600 (no window), 9605, 9609-9611, 9613, 9614, 9617, 9629, 9633, 9637, 9642 | No violation. The gaps in archival of seeds 1 and 9605 were 10 and 9 s |
| Recalls always prefer one library, even if it is cut off | 9602 | **Caught:** `no_progress` of recalls, and `reclaim_late` in the healthy library |
| 36844ca | 9614, 9618 | No violation. X83 needs the paused server to hold two partly written tapes of one pool, which a window does not arrange |
