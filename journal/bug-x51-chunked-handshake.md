# X51: A split chunked body aborts a catalog member

**Found by.** An independent black-box test of names, run by a model.

**Symptom.** A request of 64 bytes to the catalog server's port, without a credential, aborted the member. The same bytes in
a response aborted a node that connected to that port.

**Cause.** Beast 1.81 fails an assertion if the five bytes of an empty chunked body arrive as three, one and one. The HTTP
server's parser had a guard; the WebSocket handshake uses Beast's own parsers, which read a body too.

**Fix.** No handshake parses a body. The server reads the head itself and closes if a body follows; the client fails the read
unless the response starts with `HTTP/1.1 101`. Disabling Beast's assertions was rejected, because a true one would become
undefined behavior.

**Test.** `test_unauthenticated_peers.py`, for both ends. The new `catalog_handshake_fuzz` and `http_message_fuzz` choose
where reads split; 87,000 and 1.8 million inputs found no abort.
