# X204: an abandoned claim hid archive jobs until its mount ended

**Found by** a reading of `claim_archive_jobs`, by a model.

**Symptom.** An attempt that ran after its repeat claimed new jobs, of which the tape server never learned. No drive wrote them until that
mount ended. No data was lost. It was reproduced in the catalog's functions, not with separate processes.

**Cause.** A repeat was recognized only by the jobs that carried its id. None did if it had found none, or if they had been written since.

**Fix.** The catalog records each tape's newest mount and claim (migration 29). The ids of a mount's claims grow, so an attempt that is not
newer only returns the jobs that it already has.

**Cost.** Every claim updates one row, even if it finds no job.

**Test.** `test_late_attempt_of_a_claim_hides_no_job_from_its_mount` in `tests/catalog/test_life_cycle.py`.
