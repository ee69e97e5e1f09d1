# X103: Large calls count against the cluster's share

**Found by.** A lead from reading the code in an independent black-box test, run by a model.

**Symptom.** Two of the three threads of a call with over 4,000 paths sent their parts without a user, so as the cluster's
own work. The effect on other users was not measured.

**Cause.** `UserScope` is thread-local, and `process_in_parts` did not pass it on.

**Fix.** Each part runs in the caller's scope.

**Test.** `PathListsTest.EveryPartIsChargedToTheCallingUser`, which fails without that scope.
