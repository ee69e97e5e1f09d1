# X18: a large recall waited for another user's pins

**Found by.** The project's own documentation, as a limit.

**How it showed.** The recall of a file waited until another user released its pins.

**Cause.** The pin limits keep a tenth of a node's recall share free, or space for one file of the size that was pinned. A
larger file fitted nowhere, and a pin is never revoked.

**Fix.** A file that is already on disk could always take the pins one file beyond the recall share. The first pin of a user now gets
the same allowance if it needs a recall: the leader selects one such queue at a time, and its files are read into repack's space, whose
headroom takes the largest file on tape. Once pinned, the file counts as recall, and its node passes smaller pins on to others.
The catalog checks the allowance again at the pin: in a trial without that, a cached file and a recall both took it.

| Alternative, not built | Defect |
|---|---|
| Keep recall space for the largest file | It idles most of a small buffer, and the file can be written after the pins |
| Only move pins between nodes | With fewer than ten nodes, the free tenths do not add up to one node's share |
| Let every node admit one large recall beyond its limit | Any campaign would then reduce the ingest floor of every node |

**Cost.** While that pin lasts, the excess is missing from the ingest floor of its node, and other users' recalls can wait for it.

**Test.** `test_recall_of_a_large_file_does_not_wait_for_the_pins_of_another_user`,
`test_first_pins_of_recalls_exceed_the_share_by_at_most_one_file` and `src/scheduler/overflow_queue_test.cc`.

**Still open.** A slow tape server keeps its work, which is a matter of speed. Once the pins of several users fill the share, a recall
must wait: the buffer is finite, and no pin is revoked.
