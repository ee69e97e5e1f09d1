# Damage to pg_xact under a running member

Four damage seeds had left members damaged, disputed or stalled, and their logs were lost. Those seeds then passed in 12 runs
on ba8778e. The causes came from a deterministic test and from 31 new seeds that damage `pg_xact`, of which one failed.

| Symptom | Cause | Change |
|---|---|---|
| Two members stay damaged (3542, 5322) | A clone copies the primary's `pg_xact`, and so does a rewind. A damaged copy was discarded only once a majority was verified, which one member of three never is | Damaged members are cloned one at a time |
| A member is cloned in a loop | The primary still had the intact page in memory, so its passes were clean | The files are checked directly |
| A clone lacks tables or columns | The schema's rows in PostgreSQL's own tables were unfrozen. Freezing only the roles and the database had moved the error, not removed it | The primary freezes each system table that has changed |
| A lasting dispute (like 3465) | A clone and its source count as one copy against the third. The commit timestamp should decide, but the first differing transaction was one of `initdb`, which has none | The last differing transaction is judged |
| A clone stalls forever (6471, like 5331) | See below | The files are checked directly |

The first four come from the test, so it is not proven that the seeds had exactly these causes.

## The stalled clone

The first guess was a clone that cannot start. In the running cluster of seed 6471, `pg_basebackup` instead waited for a checkpoint,
and the checkpointer for a buffer lock. Autovacuum held it, in a loop around `heap_page_prune` on `issued_file_ids`. The damaged
primary had logged `failed to find parent tuple for heap-only tuple` for that table. The likely mechanism is a dead row version
that no chain reaches, which pruning never removes, so that vacuum retries the page forever. The new primary had received that
page through WAL, so another failover would not help.

| Option | Outcome |
|---|---|
| Resign when the checkpointer hangs | Not built: the successor has the same page |
| Rewrite the table | Not built: it needs a restart without autovacuum, and the rows are already wrong |
| Compare each member's files with its cached statuses in a pass | Built and removed: it ends the loop of clones, but a pass comes too late to prevent the spread |
| Remember the files' commit bits, and report one that disappears | Not built: it misses damage that precedes the first read |
| Check the files against `pg_commit_ts` twice a second (chosen) | Needs no state and no second member. A page is examined only when it has changed, and only its uncommitted ids are looked up |

This prevents the spread only while the server has the page cached or does not need it. Nothing repairs the looping vacuum.

## Known risks

- A commit timestamp can reach the disk before its WAL. After a crash in that instant the member is cloned needlessly.
- If a lost commit is in every copy, such as after the restore of a damaged backup, the trusted primary leads, and its standbys are
  cloned again and again. [Since fixed](bug-x13-shared-lost-commit.md); the [page guard](bug-x01-damaged-page-under-a-primary.md) now prevents the spread.

## After the changes

Of 12 seeds that damage `pg_xact` under a running member, none had damage that reached all members. Seed 6304 of
`--faults 'catalog|cluster|machine'` then truncated `pg_xact` of a stopped member, which could not start for over 150 s. A rebuild
needs two stalls, and each of the frequent failovers reset their count. The count now lasts while the server cannot start. It still
restarts with the supervisor.
