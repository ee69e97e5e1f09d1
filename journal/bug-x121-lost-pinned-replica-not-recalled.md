# X121: the lost pinned files of a user at its pin limit were not recalled

**Found by.** An independent black-box test of the core, run by a model.

**How it showed.** A user staged more than its share, and a pinned replica was lost. The `COMPLETED` file stayed unreadable
beside idle drives, and GET blamed a node that was not down.

**Cause.** The second recall belonged to the pin's owner, who was blocked, partly by that very pin.

**Fix.** A pin owns a recall under a name of its own, which has no pins and so is never blocked. The recall still needs
recall space on a live node. The message of GET names both causes.

**Test.** `tests/catalog/test_pin_recovery.py`.
