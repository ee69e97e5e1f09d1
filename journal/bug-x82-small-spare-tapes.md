# X82: the spare tapes are too small for the pool's files

**Found by.** An independent black-box test of the tape tier, run by a model.

**How it showed.** Ingest used all large tapes of a pool with two sizes. A tape with large files could then never be
repacked.

**Cause.** The reserve was a count of tapes and a sum of bytes, although a file cannot span tapes.

**Fix.** Ingest must also leave the reserve if smaller tapes count only in multiples of the largest file. A repack whose
mean file fits on no tape does not start, and its alarm gives the command. Cost: large new files wait under an alarm instead
of taking the last large tape.

Small files then waited behind the large ones, because `list_write_tapes` skipped a small scratch tape if the mean queued
file did not fit. It now tests the smallest, and leaves reserved tapes out before it shortens its list. No mount loop
results: a claim postpones the files that exceed its tape, which empties the queue and resets its minimum.

**Test.** `src/scheduler/repack_starter_test.cc` and `tests/system/test_reclaim_progress.py`.

The script that first showed this bug no longer passes its set-up, which waits until ingest has filled all three large tapes. The fix keeps one of them free.
