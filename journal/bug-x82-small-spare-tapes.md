# X82: the spare tapes are too small for the pool's files

**Found by.** An independent black-box test of the tape tier, run by a model.

**How it showed.** Ingest used all large tapes of a pool with two sizes. A tape with large files could then never be
repacked.

**Cause.** The reserve was a count of tapes and a sum of bytes, although a file cannot span tapes.

**Fix.** Ingest must also leave the reserve if smaller tapes count only in multiples of the largest file. A repack whose
mean file fits on no tape does not start, and its alarm gives the command. Cost: large new files wait under an alarm instead
of taking the last large tape.

**Still open.** `list_write_tapes` skips a small scratch tape if the mean queued file does not fit, so small files can wait
behind the large ones. The fix makes that state easier to reach.

**Test.** `src/scheduler/repack_starter_test.cc`; `tests/system/test_reclaim_progress.py` has the expected failure.
