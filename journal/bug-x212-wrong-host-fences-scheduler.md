# X212: a wrong `--host` fenced another machine's scheduler

**Found by** a model that reproduced an unconfirmed lead from earlier testing.

**Symptom.** With a `listen_address` that any machine can bind, such as 0.0.0.0, `up` with another machine's name started a second
scheduler of that name, and the running one exited.

**Cause.** Only the failing bind kept a scheduler off other machines. The other roles wait for their disks.

**Fix.** A scheduler whose `listen_address` is not its address exits before it joins if that node answers `/healthz` at its URL.

**Cost.** One request at such a start. A scheduler that does not answer within 2 s is still replaced, which loses nothing.

**Test.** `test_wrong_host_name_does_not_fence_the_running_scheduler`.
