# X88: a slow upload failed when its peer died

**Found by.** An independent black-box test of the buffer, run by a model.

**How it showed.** An upload at 50 kB/s got 504 after one of its nodes was killed, although a third node was empty.

**Cause.** The replacement receives data only when 4 MiB reach the survivor's file. Its stream met the idle timeout, and that
error excluded the healthy node from the last attempt.

**Fix.** A timeout of the replacement's stream no longer excludes its node.

**Test.** `tests/system/test_slow_upload_replacement.py`.
