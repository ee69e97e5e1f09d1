# X104: New paths accept C1 control characters

**Found by.** A lead from reading the code in an independent black-box test, run by a model; its test confirmed it.

**Symptom.** A PUT to a name with U+009B succeeded, although paths are documented to have no control character.

**Cause.** `is_printable_text` refuses only C0 controls and DEL.

**Fix.** PUT, MKCOL, COPY and a MOVE's destination refuse U+0080 to U+009F. Refusing them in `normalize_path` was rejected,
because stored files would become unreadable. A stored directory with such a name takes no new entry until it is renamed.

**Test.** `test_control_characters.py`.
