# X39: `fta put` stores a mix of two states

**Found by.** An independent black-box test of the clients, run by a model.

**How it showed.** A file of 32 MiB that its writer changed through a mapping was stored torn, with status 0.

**Cause.** A store to a dirty page does not update the modification time, and only files up to 16 MiB were read twice.

**Fix.** Every file is read twice, and the last block is withheld unless both passes have the same CRC32C. The server now
gets a `Digest` for large files too. Cost, not measured: a second local read of each file over 16 MiB, which precedes its
upload.

**Test.** `test_file_that_changes_through_a_mapping_is_not_stored` in `tests/system/test_cli_uploads.py`.
