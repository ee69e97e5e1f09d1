# Counting lost files

`lost_file_count` evaluated the locality of the first 5,000 damaged segments. A file that lost both replicas before it
reached tape has no segment and was not counted, and 5,100 files on two lost tapes were counted as 5,000.

| Option | Defect |
|---|---|
| Also evaluate every unarchived file, and drop the cap | Each status costs several lookups for each file of the backlog, or of a lost library |
| A flag in `files` with a partial index | The migration builds an index over the largest table |
| A table `lost_files` (**chosen**) | The files of a lost tape are counted only when its sweep reaches them |

Every way to lose a file already ended in `reconcile_locked_files`, under the file's lock, so that adds the rows. Not
every recovery does: a mount can record a copy that it read before the replicas were lost. Triggers on new replicas, new
segments and purged files remove the rows.

The migration scans `files` once, because no index finds the unarchived ones.
