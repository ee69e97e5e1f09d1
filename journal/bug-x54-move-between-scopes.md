# X54: A move adds permissions

**Found by.** An independent black-box test of names, run by a model.

**Symptom.** A token with only `storage.create` on `/raw` moved `/raw` into its home directory, and there read and deleted
it.

**Cause.** MOVE checked `storage.create` on each path alone.

**Fix.** `Principal::require_move_permission` maps each grant that touches the destination back to the source, and requires
it there. A move between two scopes also needs `storage.modify` on the source; otherwise a user could move with one token and
read with another. A user who can read only the destination can no longer move entries into it.

**Test.** `test_move_scopes.py`.
