# X136: a copied backup's age restarted at zero

**Found by** an independent black-box test of the operator's tools, run by a model.

**Symptom.** After `cp -r` of a backup directory, the status showed an age of seconds, and the next base backup was postponed.

**Cause.** The age came from the modification time of `backup_manifest`.

**Fix.** The node also stores that time in a file beside the base backup, and uses the earlier of the two. Base backups of earlier
releases have no such file.

**Tests.** `test_age_continues_after_a_copy_without_modification_times`.
