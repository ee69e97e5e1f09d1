# X40: `fta rm` deletes paths that are not on its input

**Found by.** An independent black-box test of the clients, run by a model.

**How it showed.** A shell read the first line of a list, and `rm --from-file -` deleted that path too.

**Cause.** Opening `/dev/stdin` opens a regular file anew, at offset 0.

**Fix.** `-` and `/dev/stdin` read the inherited descriptor.

**Test.** `test_remove_reads_standard_input_from_its_offset` in `tests/system/test_cli_outcomes.py`.

**Follow-up.** An independent test of the fix, run by a model, found that `/dev/fd/N` and `/proc/self/fd/N` were still opened
anew. They now read the inherited descriptor too. Test: `test_inherited_descriptor_is_read_from_its_offset` in
`tests/system/test_cli_removal_lists.py`.
