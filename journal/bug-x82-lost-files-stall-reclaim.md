# X82: lost files stop the reclaim of healthy tapes

**Found by.** An independent black-box test of the tape tier, run by a model.

**How it showed.** Four tapes with one corrupt sole copy each kept their deleted files, and a fifth, healthy tape was never
repacked.

**Cause.** A repack that had only lost files left kept its slot and its reserved space for ever.

**Fix.** The sweep records each tape's `lost_bytes`. They reserve no space, a repack with nothing else holds no slot, and
the alarm names `fta lost`. Still open: the tape itself is not erased until its lost files are deleted. An erase would
destroy their only bytes, which a drive's errors may have marked damaged; moving them needs a copy without a checksum, which
the buffer refuses.

**Test.** `src/scheduler/repack_starter_test.cc`; `tests/catalog/test_repack_admission.py` has the expected failure.
