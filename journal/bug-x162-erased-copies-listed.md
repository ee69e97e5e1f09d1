# X162: `fta deleted-files` listed copies that a suffix truncation had erased

**Finder:** a suspicion of a model that worked on the code, confirmed by a catalog test.

**Symptom:** during a suffix repack, one file is deleted in the prefix and then one in the suffix. After the erase of the
suffix, the listing still had the second file's copy. The copies beyond the end of a short tape also returned to the
listing once the tape was truncated.

**Cause:** a copy counted as present if the tape's oldest unreclaimed delete was no later than its own. That holds only
if tapes are erased as a whole. A truncation also clears `intact_length`, the only record of a lost suffix.

**Fix:** a trigger records each erased or lost suffix in `erased_suffixes`, with the last purge batch at that time. The
listing omits the copies that a row covers, and the rows expire with the batches. Suffixes that were erased before the
upgrade have no row.

**Cost:** one row for each truncation, and one index lookup for each listed copy.

**Tests:** the two tests of suffixes in `tests/catalog/test_deleted_files.py`.

**A second case:** an independent test of the fix, run by a model, removed a cartridge's file. Its copies left the listing,
and returned when the tape became scratch, which clears `intact_length` too. The trigger now covers that, unless the data
may still be readable. The test is `test_absent_copy_is_not_listed_after_its_tape_becomes_scratch`.
