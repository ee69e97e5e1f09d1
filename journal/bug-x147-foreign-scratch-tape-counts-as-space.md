# X147: a scratch tape with a foreign cartridge counts as free space

**Found by.** A review of the code by a model. It was reproduced in tests of the catalog.

**How it showed.** The tape is never mounted, but it was listed as `scratch`. Its capacity counted in the status, in the checks of
retirements and migrations, in `fta explain`, and in the space that repairs may take from a full pool's next repack.

**Cause.** A foreign cartridge is reported as a lost tape, which has no effect on a tape with no recorded data. Only the leader
also looked at `is_foreign`.

**Fix.** `tape_states` lists the tape as `lost` until the cartridge is gone. `get_repair_space` and `detach_lost_segments`, which do
not use that view, exclude it too. No cost.

**Test.** The two `test_foreign_scratch_tape_*` in `tests/catalog/test_reclaim_space.py`.
