# X127: the audit skips a library that has a node's name

**Found by.** An independent black-box test of the operator's tools, run by a model.

**How it showed.** A library and a buffer node shared a name. With a damaged segment, `audit --deep` exited 0.

**Cause.** The plan was keyed by name, and a part is done once one of its nodes answers. Either could be skipped.

**Fix.** The key includes the role.

**Test.** `test_library_with_the_name_of_a_buffer_node_is_audited` in `tests/system/test_audit_coverage.py`.
