# X20: the soak has failed on two tables and on PostgreSQL's metrics

**Found by.** The project's own soak ([soak.md](soak.md#runs)).

**How it showed.** Single runs on a loaded machine failed on the growth of `uploads` or `purged_copies` (918 to 1,016 kB), and three on
PostgreSQL's memory or descriptors.

**Attempt.** Seed 9001 ran for 45 minutes with the release build, on 32 cores at load averages of 54 to 513, and also sampled row counts.
It wrote 31,200 files, had a clean deep audit, and **passed**. Its first 20 minutes alone fail on `purged_copies` (508 to 598 kB), and its first
40 on a standby's descriptors, so those two failures are reproduced. Other prefixes fail on an index or on a tape server's
descriptors, which later fell again.

| By quarter | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| `purged_copies`, rows inserted so far | 497 | 1,080 | 1,758 | 2,580 |
| Its peak rows; peak kB | 305; 410 | 433; 598 | 341; 598 | 442; 598 |
| `uploads`, rows inserted so far | 13,868 | 19,960 | 26,770 | 35,465 |
| Its peak rows; peak kB | 1,042; 254 | 977; 254 | 986; 254 | 1,238; 295 |
| The primary's descriptors, median | 3,950 | 3,890 | 3,976 | 3,958 |
| A standby's descriptors, median | 2,861 | 2,504 | 2,351 | 2,327 |
| The primary's memory, median MB | 943 | 1,033 | 1,071 | 1,097 |
| A standby's memory, median MB | 114 | 114 | 114 | 114 |

**Causes.** The criterion assumes a constant rate, and here the other load changed the clients' rate fourfold.

| Metric | What bounds it |
|---|---|
| `purged_copies` | One row for each purge of the last `reclaim_deadline_s`. The file grew only while that count reached a new peak |
| `uploads` | The open uploads, and those aborted in the last 600 s. Likewise |
| A standby's descriptors | They rise by several hundred every 310 s, which is the period of its verification, and fall again. The height depends on the moment of the reading |
| The primary's memory | Its 33 to 36 processes. **It was still rising by 2% a quarter**, and no profile was taken. Each backend caches the plans of the functions that reach it, which would fit. The pool [closes a backend above 128 MiB](bug-x20-backend-memory.md) |

**Fix.** None of these is unbounded, and the criterion is unchanged: it needs a machine of its own. Reading the expiry did find
[a limit on its rate](bug-x20-expiry-falls-behind.md), far above the soak's, which is fixed.

**Test.** `tests/catalog/test_record_growth.py` shows that both tables empty and reuse their space.
`test_backend_returns_the_memory_of_a_large_request` covers the limit on memory.
