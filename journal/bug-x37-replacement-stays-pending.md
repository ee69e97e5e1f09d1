# X37: a pending `replace-disk` later displaced the real disk

**Found by** an independent black-box test of the operator's tools, run by a model.

**Symptom.** The previous disk turned up and was used. At a later boot without it, the bare mount point replaced it with no
command.

**Cause.** Both the recorded and the accepted identity were admitted.

**Fix.** While a replacement is pending, only its identity is admitted, as the manual promised. The alarm names the command that
accepts the previous disk again.

**Tests.** `test_previous_disk_is_refused_while_its_replacement_is_pending`.
