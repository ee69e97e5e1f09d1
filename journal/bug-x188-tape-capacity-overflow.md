# X188: one accepted `tape add` stopped archival and the status

**Found by** an independent black-box test of the operator's tools, run by a model.

**Symptom.** After 10,000 tapes of 1 PB were added, the status, PROPFIND and the scheduler failed on a number above 64 bits.

**Cause.** The count and each capacity were limited, but not the total.

**Fix.** `tape add` and the registration of a new library refuse a total above 4 EB.

**Test.** `test_total_capacity_of_the_tapes_is_limited` in `tests/catalog/test_admin.py`.
