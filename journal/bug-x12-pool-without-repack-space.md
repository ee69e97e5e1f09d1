# X12: a pool has no space for any repack

**Found by.** The project's own documents, which stated the limit. A model that analysed X138 found a way into it with no fault.

**How it showed.** In a pool of three 400 kB tapes and one of 20 MB, ingest put more on the large tape than the others hold. A
delete on it was never reclaimed. Sole copies behind an unreadable label stall for the same reason: no tape can take them.

**Cause.** The reserve for the next repack was at most the capacity of the other tapes, but the free space that it was compared
with included the largest tape's own. Ingest could fill that tape, or refill the small ones after repacks had moved their files
to it.

**Fix.** The reserve is the largest tape's capacity in every pool of two or more tapes, so ingest stops first, and the buffer
then pushes back. Cost: a tape that exceeds all the others together adds no more than their capacity (X138), and a pool that is
already beyond that archives nothing until a second large tape is added. The alarm gives its size.

**Still open, and impossible to fix.** A pool that has only one tape (for the size of its files), or that is full when it loses its
spare, waits for `fta tape add`. An erase discards everything after its position (T1), so the live files after a deleted one must
first be on another tape. If none has space, each order of steps leaves an archived file without a required tape copy, and
with more live bytes than the buffer holds it loses files. Backpressure cannot prevent either case: any number of spares can
fail, and the only safe content of a sole tape is one file, so that all others would stay on disk only.

**Test.** `test_pool_with_one_large_tape_archives_only_what_it_can_reclaim` in `tests/system/test_large_files_and_tapes.py`, and
`src/scheduler/repack_starter_test.cc`. `tests/system/test_reclaim_progress.py` has the expected failures, both with one tape, and
shows that a full pool with its spare does reclaim sole copies behind an unreadable label.
