# X222: An intact backup chain of 0d23ab8 is not continued

**Found by.** One failure of `test_released_data.py` in a CI run on a loaded machine.

**Symptom.** After the upgrade, the backup node logged "cannot be continued: it lacks the segment", and took a new base
backup for a new chain. No WAL was missing, and a restore was not affected.

**Cause.** A delayed `pg_basebackup` also receives the segment after the one in which the base backup ends. Release
0d23ab8 started `wal/` with the last received segment, so only the base backup's `pg_wal/` had the one before it. A
restore reads both directories, but the continuity check read only `wal/`.

**Fix.** The check also counts the base backup's segments, except the last, which can be incomplete.

**Cost.** One directory listing at each start of the WAL stream.

**Test.** `Chain.ContinuesIfOnlyItsBaseBackupHasACompleteCopyOfASegment`. Writes during the base backup did not reproduce
the failure with the release's programs. A preloaded library that delayed the end position between the two processes of
`pg_basebackup` by 5 s did; with the fix, that chain was continued and restored.

**A regression.** An independent test of the fix, run by a model, found that an unreadable `pg_wal` directory in the base backup kept the node from
streaming. Its segments now count as absent. Test: `Chain.ContinuesIfTheSegmentsOfItsBaseBackupCannotBeListed`.
