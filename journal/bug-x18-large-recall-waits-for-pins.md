# X18: a large recall waits for another user's pins

**Found by.** The project's own documentation, as a limit.

**How it showed.** The recall of a file waited until another user released its pins.

**Cause.** The pin limits keep a tenth of a node's recall share free, or space for one file of the size that was pinned. A
larger file fits nowhere, and a pin is never revoked.

**Fix.** None has been tried. The entry's other half, a slow tape server, is a matter of speed.

**Test.** An expected failure; search the tests for `X18`.
