# X111: a cancelled push is delivered

**Found by.** An independent black-box test of the clients, run by a model.

**How it showed.** A push of one block reached its destination after the client had closed the connection.

**Cause.** The connection was tested after each block.

**Fix.** It is tested before the head and before each block.

**Test.** `test_push_that_is_cancelled_before_its_last_block_is_not_delivered` in `tests/system/test_third_party_copy.py`.
