# X112: an extraction destroys a file named `.fta-N.partial`

**Found by.** An independent black-box test of the operator's tools, run by a model.

**How it showed.** A file of that name was extracted, and then truncated and renamed by the extraction of the file at
position N.

**Cause.** The temporary name had only that number.

**Fix.** It also has a checksum of the final name, like that of `fta get`.

**Test.** `test_dump_keeps_a_file_that_is_named_like_a_temporary_one` in `tests/system/test_extraction.py`.
