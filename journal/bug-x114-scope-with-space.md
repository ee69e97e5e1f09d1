# X114: A scope with a space grants another directory

**Found by.** An independent black-box test of the clients, run by a model.

**Symptom.** A token from `--scope "storage.modify:/data/run 7"` deleted in `/data/run`.

**Cause.** The command required only that some word of the value is a scope, and nodes ignore unknown words.

**Fix.** Every word must be a known scope, and the error says to write `%20`.

**Test.** `test_scope_with_a_space_in_its_path_is_refused` in `test_move_scopes.py`.
