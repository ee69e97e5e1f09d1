# X129: `pool remove` ignores lost files

**Found by.** An independent black-box test of the operator's tools, run by a model.

**How it showed.** An unarchived file was `LOST` after `node remove`, and a pool of its class was removed. The nodes
rejoined, and the file waited for a pool that did not exist.

**Cause.** The command looked for tapes, directories and archive jobs. A lost file has no job.

**Fix.** It also refuses while a lost file has a class with the pool, and names that file. Giving the file another class
unasked was rejected, because that class could have fewer copies. The original script removes the pool's tapes first, so its
file now waits for `tape add`, under the alarm of a pool without tapes.

**Test.** `test_pool_of_a_lost_file_is_not_removed` in `tests/catalog/test_removed_media.py`.

**Files that were already stranded.** No command could add a tape to the pool that they waited for. Migration 0027 restores
each removed class of a lost or queued file as `restored-class-ID`, and its removed pools as `restored-pool-ID`. The file is
then in the state that the refusal leaves: it waits for `tape add`, under an alarm. The test is
`test_upgrade_restores_the_removed_pool_of_a_lost_file`.
