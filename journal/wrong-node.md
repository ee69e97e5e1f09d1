# Requests that reach the wrong node

**Problem.** A tape server on a former buffer node's port passed `/healthz` and answered 404 for existing files. Worse, a
buffer node on another's port stored replicas in its place: in a test, 16 of 30 files had both replicas on one disk.

- A path without a route is `unavailable`, and `fta` takes a 404 for a missing file only if it has FTA's problem type.
- Calls between nodes name the recipient's id. Checking an id in the response instead would come too late for a PUT,
  which has reserved space by then.
- Failing `/healthz` on tape servers and schedulers was rejected: it breaks the monitoring of those nodes. The proxy asks
  for `role=buffer` instead, and one that still has the old check passes on a retryable error.
