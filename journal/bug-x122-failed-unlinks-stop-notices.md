# X122: 20,000 failed unlinks stopped a node's notices

**Found by.** A reading of the first fix of X122, by a model.

**How it showed.** With 20,000 unlink orders that kept failing, the node unlinked no later deleted file and learned of no
other change of a replica's state.

**Cause.** A node defers an order until its file is gone, and lists the deferred orders in each poll. That list is limited
to 20,000, and a full list made the poll ask for no notice.

**Fix.** An order whose unlink has failed leaves the list, and stays in the catalog. The polls read it again and pass it
with a cursor, which returns to the start after the last page. Confirming such orders would lose them in a restart, and an
unlimited list would send millions of ids with each poll of a read-only disk.

**Cost.** Each pass takes one more poll for every 5,000 failing orders.

**Test.** `test_many_failing_unlink_orders_block_no_later_notice` in `tests/system/test_buffer_disk_faults.py`. It repeats
the order for one replica 25,000 times, since the limit counts orders.
