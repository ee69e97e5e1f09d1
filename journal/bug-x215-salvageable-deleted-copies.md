# X215: `deleted-files` omitted the copies behind an unreadable label

**Found by.** A suspicion of a model that read the code, confirmed by a catalog test.

**How it showed.** Once a tape's damaged label was recorded, the listing had no copy on that tape, so `--extract` did not try
it, although extraction needs no label. The same applied after an unreadable trailer or header.

**Cause.** The listing, and the trigger that records erased suffixes, took every `intact_length` for absent bytes.

**Fix.** Salvageable copies stay listed until they are erased. Those of a tape whose cartridge is another cluster's stay omitted.

**Test.** `test_salvageable_copy_is_listed_until_it_is_erased` in `tests/catalog/test_deleted_files.py`.
