# X128: an empty argument counts as absent

**Found by.** An independent black-box test of the operator's tools, run by a model.

**How it showed.** `tape ls --pool ""` listed every pool, so a pipeline with an unset variable retired new tapes. `tape add
--pool ""` and `class set PATH ""` used their defaults.

**Cause.** Each option had to ask for the check, and six did.

**Fix.** One check of the whole command line refuses every empty argument, and `--NAME=`, with status 2. It also covers the
`cluster` commands. The admin API still reads an empty string as an absent member.

**Test.** `tests/system/test_empty_arguments.py`.
