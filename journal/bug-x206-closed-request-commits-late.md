# X206: a request commits long after its client has closed the connection

**Found by.** An independent black-box test of the clients, run by a model.

**Symptom.** A client gave up on a paused gateway and went on elsewhere. When the gateway resumed, the old DELETE removed a newer file,
and the old PUT undid a delete or a replacement.

**Cause.** The request and the client's FIN both waited in the socket, and only COPY looked for the FIN.

**Fix.** PUT, DELETE, MOVE, MKCOL, the bulk and stage calls and an operator's changes are refused if the client has closed the connection
before their catalog call. Cost: a client that closes only its sending direction is refused too, since the two look alike. A request whose
FIN is lost, or whose gateway pauses after the check, still has an unknown outcome; only an `Idempotency-Key` fences that.

**Test.** `test_request_on_a_closed_connection_changes_nothing` in `tests/system/test_abandoned_requests.py`.

**Still open.** The lost FIN, which `test_abandoned_delete_whose_close_is_lost_keeps_a_newer_file` shows as an expected failure, and the pause
after the check.
