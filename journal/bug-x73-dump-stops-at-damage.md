# X73: `tape dump` stops at a damaged header

**Found by.** An independent black-box test of recovery procedures, run by a model.

**How it showed.** One flipped bit in a header or the label hid every later file.

**Cause.** Only a header gives the position of the next.

**Fix.** The reader searches for the next intact header. It skips intact data blocks whole, so an archived tape image is not
taken for the tape's own files unless its block is damaged too.

**Test.** `test_dump_continues_after_damage` in `tests/system/test_extraction.py`.
