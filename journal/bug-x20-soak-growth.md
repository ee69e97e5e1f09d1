# X20: the soak has failed on `uploads` and on PostgreSQL's metrics

**Found by.** The project's own soak ([soak.md](soak.md#runs)).

**How it showed.** One run of 20 minutes failed on the growth of `uploads`, and three on PostgreSQL's memory or descriptors.

**Attempt.** One run of 30 minutes with the same seed, 9001, before the other fixes of X20. It used the test build, on 32 cores at
load averages near 130, wrote 40,518 files, and had a clean deep audit. **Neither failure recurred.**

| By quarter | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| `uploads`, peak kB | 582 | 639 | 639 | 639 |
| Its indexes, peak kB | 287 | 344 | 344 | 344 |
| The primary's memory, median MB | 538 | 634 | 696 | 709 |
| Its descriptors, median | 3,383 | 3,489 | 3,402 | 3,323 |

**Cause.** Not shown. `uploads` grew in steps for the first 12 minutes, and then not at all. The file keeps its peak size, and aborted
rows stay for 600 s, so a short run can end before it is level.

The run failed on another table: `purged_copies` grew from 918 to 1,016 kB. It holds the deletes of the last `reclaim_deadline_s`, and
the last quarter completed 16% more cycles than the third, which would explain it. The run was not repeated.

**Fix and test.** None, because no defect was reproduced.
