# X201: an endpoint that was down hid the cause of a client's failure

**Found by** the project's own test suite, and a review of the edit that had confined that test to a running gateway.

**Symptom.** With one gateway down, `fta get` of a pinned file whose node was offline sometimes ended with only `Connection refused`.
The exit status was right.

**Cause.** After its timeout, a call returned the error of its last attempt, whichever endpoint that had gone to.

**Fix.** If that attempt could not connect, the message also has the error of the last attempt that could. The error code is unchanged.

**Test.** `ClientTest.TimeoutReportsAnEarlierAnswerIfTheLastEndpointIsDown`. `test_get_without_the_stage_scope_is_retryable_while_a_pinned_file_is_offline`
again checks the message with all endpoints.
