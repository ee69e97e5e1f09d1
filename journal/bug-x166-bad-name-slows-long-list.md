# X166: one bad name made a long list of names time out

**Found by** an independent black-box test of the operator's tools, run by a model, as a lead.

**Symptom.** `fta tape retire` of 4,990 tapes took 1 s, but 118 s with one misspelled name, despite `--timeout 90`.

**Cause.** After the catalog had refused the list, the gateway sent each name in its own call. The client exceeded
`--timeout` as documented: it tries up to three endpoints in any case.

**Fix.** The gateway splits a refused list into 16 parts, and splits only the refused parts further.

**Cost.** A list in which most names are refused still takes a call for each, and now also one for each part.

**Tests.** `test_bad_names_in_a_long_list_take_few_catalog_calls`.
