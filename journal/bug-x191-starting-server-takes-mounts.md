# X191: a tape server with a hung library disk keeps its recalls after a restart

**Found by.** An independent review of the tape tier's fixes, run by a model, on a cluster.

**How it showed.** Reads of a library's disk hung. The watchdog ended the server, and its recall moved to the other copy. The
restarted server then got a mount that it never ran. Its drives were listed as `up`, and the recall waited without limit.

**Cause.** The drives were usable from the node's registration on, but the server takes orders only after its scan of the
library, which hung.

**Fix.** The drives are out of service until the server registers them again after that scan. Cost: one more catalog call at
each start.

**Test.** `test_server_whose_start_hangs_on_its_disk_gets_no_mount` in `tests/system/test_tape_progress.py`.
