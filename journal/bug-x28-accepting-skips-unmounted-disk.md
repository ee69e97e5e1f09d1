# X28: accepting an older catalog skipped an unmounted disk

**Found by** an independent black-box test of recovery, run by a model.

**Symptom.** Without the `.disk-used` files, the command succeeded although a disk was absent.

**Cause.** It did not ask the catalog which disks exist.

**Fix.** A disk that the catalog records must be present too.

**Tests.** `test_acceptance_needs_every_disk_that_the_catalog_records`.
