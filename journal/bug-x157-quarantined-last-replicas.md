# X157: accepting an older catalog quarantined a file's only replicas

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** Repairs after the backup had replaced both replicas of a file that waited for tape. The acceptance made it `LOST`.

**Cause.** The command quarantined every replica without a row, even one of a recorded file.

**Fix.** Replicas of recorded files stay, and `resolve_unrecorded_replicas` adopts them at their node's start. `replace-disk` must be
[repeated first](bug-x171-acceptance-ignores-disk-id.md), because the older catalog records the previous disks.

**Cost.** An unrecorded replica of a file that is safe on tape is evicted, not quarantined.

**Test.** `test_file_whose_replicas_were_all_replaced_later_stays`.
