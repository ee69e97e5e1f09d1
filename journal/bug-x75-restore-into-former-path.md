# X75: `restore-catalog` in a moved directory wrote to the former path

**Found by** an independent black-box test of backup and restore, run by a model.

**Symptom.** The command succeeded, and the next `up` created an empty catalog.

**Cause.** `cluster.json` and `ftad.json` hold absolute paths until the next `up`. `replace-disk`, `clear-halt` and `start` used
them too.

**Fix.** Opening a cluster directory maps the paths in its former location to the new one. `start` refuses until `up` has
rewritten the files.

**Tests.** `test_restore_fills_a_cluster_directory_that_has_moved`.
