# X60: a file is evicted between two ranges

**Found by.** An independent black-box test of the buffer, run by a model.

**How it showed.** A proxied GET of many ranges ended short when uploads or a release evicted the file.

**Cause.** Each run of ranges had its own reader, and the peer dropped its reference once it had sent that run.

**Fix.** A response with several ranges holds one replica from its start to its end, with the hold that drives use, and takes
another if that node fails. Cost, not measured: one connection and one thread for each such response.

**Test.** `test_proxied_ranges_keep_their_replica` in `tests/system/test_interrupted_reads.py`.
