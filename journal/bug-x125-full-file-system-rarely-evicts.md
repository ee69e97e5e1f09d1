# X125: after ENOSPC, a node full of archived files rarely evicted any

**Found by.** An independent black-box test of the core, run by a model.

**How it showed.** On a file system smaller than `buffer_capacity_bytes`, 30 to 33 of 40 uploads got 507 with nothing waiting
for tape.

**Cause.** The node evicted only while its test write failed, and the unlink of the failed upload let that succeed at once.

**Fix.** For 10 minutes after `ENOSPC`, eviction treats the bytes that the file system held as the capacity, and writes wait
for it. The limit then expires, in case space was added, so a file system that stays too small still fails a write about that
often.

**Test.** `test_node_keeps_its_cache_within_the_space_that_the_file_system_had` in `tests/system/test_buffer_disk_faults.py`.
