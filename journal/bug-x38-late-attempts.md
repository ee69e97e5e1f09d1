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
test states. Cost, not measured: two more rows for each stage, cancel and release call, and
for each GET of a file on tape.

**`register_node`.** A dead process's attempt in a paused backend could fence its successor, which then exited. A registration now names the
incarnation that it replaces. If that is not the current one, nothing changes, and only a live process repeats the call with the right one. It costs one more call at
each restart of a node. The test is `tests/system/test_late_registration.py`.

**Test.** `tests/catalog/test_late_attempts.py`, which also classifies every operation, and the first two tests of
`tests/system/test_repeated_requests.py`.
