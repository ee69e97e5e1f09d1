# X73: `tape dump --extract` fails for reused names

**Found by.** An independent black-box test of backup and restore, run by a model.

**How it showed.** Live files were not extracted if a deleted file had had their directory's name, or if their name left no
room for the suffix.

**Cause.** Only a collision of two files with a short name was handled.

**Fix.** Such a directory gets the suffix `.directory`, and a name is shortened to make room for a suffix. The temporary file
now has the name that `get` uses, which includes a checksum of the file's name, so it no longer collides with an archived
`.fta-N.partial`.

**Test.** `test_dump_extracts_files_whose_names_collide` in `tests/system/test_extraction.py`.
