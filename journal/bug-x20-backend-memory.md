# X20: backends keep the memory of large requests

**Found by.** The project's own journal.

**How it showed.** Four backends kept 500 to 760 MB after a preload ([catalog-costs.md](catalog-costs.md#memory)).

**Cause.** Backends lived as long as their server. Fragmentation of the heap is the likely reason that they kept it; no
profile was taken.

**Fix.** Every 2 s, between calls, the pool closes a backend with over 128 MiB of private memory. Cost, not measured: its
successor plans its statements again.

**Test.** `test_backend_returns_the_memory_of_a_large_request` in `tests/system/test_catalog_resources.py`. It retains the
memory with a trigger; the preload was not repeated.
