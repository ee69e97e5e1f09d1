# X137: write errors leave scratch tapes that are never erased

**Found by.** An independent black-box test of the core, run by a model.

**How it showed.** After 12 s of write errors on a library's disk, reads of three unrecorded labels failed with EIO.
Their erase mounts failed for ever and suspended the drives, so nothing was archived.

**Cause.** An I/O error of the label failed the mount even if the label was never recorded.

**Fix.** Such a label is overwritten like a torn one if the cartridge memory is the tape's own. Without that memory,
three mounts must fail first.

**Test.** `tests/system/test_tape_progress.py`.
