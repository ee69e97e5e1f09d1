# X203: after a backward clock step, a recall from an unloadable tape did not fail

**Found by** a reading of the recall functions, by a model.

**Symptom.** A stage request stayed `SUBMITTED` although its only tape had failed to load four times, for as long as the step was. It was
reproduced in the catalog's functions, with the job's creation time moved ahead in place of a clock step.

**Cause.** A recall fails only if the tape's last failure is later than the job's creation. `lower_future_times` does not rewrite the jobs.

**Fix.** A job whose creation time lies in the future counts as older than the failure.

**Cost.** Such a job can fail, retryably, without a further attempt on a tape that had already failed to load four times.

**Test.** `test_recall_from_an_unloadable_tape_fails_after_a_backward_clock_step` in `tests/catalog/test_tape_failures.py`.
