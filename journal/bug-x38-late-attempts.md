# X38: an abandoned attempt runs after its repeat

**Found by.** An independent black-box test of the operator's commands, the election and the clients, run by a model.

**How it showed.** A call waited in a paused gateway or backend while its repeat and later commands succeeded. It then lifted
a protection, set a class of one copy, dropped a new pin or recreated a deleted stage request.

**Cause.** Only the mutations of names, and three operator's calls, stored their outcome. The others were idempotent against
their own repeat, but not against a later command. The three stored only successes, so a late attempt could do what the
caller had been refused.

**Fix.** `call_operation` stores the outcome, also an error, of each operation in `list_outcome_operations`, and refuses such
a call without an identity. The key covers the operation and its arguments, so the parts of a long list are separate calls.
Each step of a request's removal has its own key. The nodes' own calls stay without an outcome, each for a reason that the
test states. The weakest reason is that of `register_node`: a dead process's attempt in a paused backend can fence its
successor, which then exits as after a crash. Cost, not measured: two more rows for each stage, cancel and release call, and
for each GET of a file on tape.

**Test.** `tests/catalog/test_late_attempts.py`, which also classifies every operation, and the first two tests of
`tests/system/test_repeated_requests.py`.
