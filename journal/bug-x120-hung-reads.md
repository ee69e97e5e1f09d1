# X120: a disk whose reads hung made archived files unreadable, and stalled archival

**Found by.** An independent black-box test of the core, run by a model.

**How it showed.** Each GET of a file that was cached only on that node waited 60 s and got 503. Files with a healthy second
replica took 61 s or more to archive. There was no alarm.

**Cause.** The node answered probes and heartbeats, so its replicas counted, and no one measured the open of a replica.

**Fix.** The rule of [X88](bug-x88-hung-disk-stalls-uploads.md) covers opens and reads too.

**Test.** `test_reads_and_archival_leave_a_node_whose_reads_hang` in `tests/system/test_buffer_disk_faults.py`.
