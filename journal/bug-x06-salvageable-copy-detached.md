# X6: a full pool gave up a salvageable copy without reading the other

**Found by** the project's own [journal](lost-tapes.md), as an accepted cost.

**Symptom.** A copy behind an unreadable label was detached, and its tape reused. If the other copy was silently
corrupt, the file was lost.

**Cause.** `detach_lost_segments` trusted the catalog's record that the other copy was healthy.

**Fix.** It requests a [read-back](bug-x05-migration-keeps-corrupt-copy.md) of that copy first. This needs no buffer
space, so the deadlock that the early detach avoids does not return. If the read fails, the file is recalled from the
salvageable copy. Cost: in a full pool the other copy is read twice.

**Test.** `test_salvageable_copy_of_a_full_pool_is_read_if_the_other_is_corrupt` in `tests/catalog/test_read_backs.py`.

**The first fix was incomplete,** as an independent review by a model showed on a real cluster. The result of a read-back
never expired. When the same cartridge lost its label again, the earlier result counted, and a file whose other copy had
become corrupt meanwhile was lost. Each lost segment now discards the older results once (`has_requested_read_backs`).
Test: `test_read_back_from_before_the_loss_of_a_label_does_not_count`.
