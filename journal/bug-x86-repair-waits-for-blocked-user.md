# X86: a repair waits for a user at its pin limit

**Found by.** An independent black-box test of the tape tier, run by a model.

**How it showed.** The copies of a lost tape were not rewritten while a user who had requested the files was blocked.

**Cause.** A file has one recall job, which a waiting user owned. The leader lifted the block only on tapes that were being
repacked, and a repair reads another tape.

**Fix.** A file that lacks a copy lists repack among its job's `shared_users`. `reassign_recalls` gives the job to repack
while all its users are blocked, and returns it afterwards.

**Test.** `tests/catalog/test_repack_admission.py`.
