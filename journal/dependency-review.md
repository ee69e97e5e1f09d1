# The code against what it relies on

The code was read against the sources of Patroni 3.0.2 and Boost 1.81, PostgreSQL's `syncrep.c`, etcd's issue tracker and
the summary of the Tape REST API from which the product was built. Suspicions were then tried on the build before the fix
(PostgreSQL 15.20, etcd 3.4.23). [defects.md](defects.md) lists the mismatches and their tests.

## Found right

| Subject | Checked |
|---|---|
| Commits | A call returns only after `ReadyForQuery`, so rows that precede the commit confirm nothing. Refusals are values and pass the barrier too. The client never cancels. A warning or a lost connection means "unknown", and is repeated under the same identity. `SET LOCAL synchronous_commit` outlives the function. No table is unlogged |
| Visibility | A commit that waits for the standby is invisible and keeps its locks. After a cancellation or a restart it is visible, but the reader's own barrier is later in the WAL |
| Other confirmers | Under `synchronous_standby_names = '*'`, `pg_receivewal` can confirm a commit; `wait_for_backup` then waits for a standby too |
| libpq | Non-blocking connect, flush and consume follow the documented loop. Pipeline mode is not used |
| Patroni | It names a synchronous standby in etcd only after that has reached the primary's flush position, and removes the name first |
| etcd | A member that joins after an hour gets a snapshot instead of the log, which earlier versions broke with authentication (etcd issue 13134). No test had run that long; it works, and now has a test. A revision that is read just after it was replaced is not yet compacted |
| `fsync` | No file is synced again after a failure: a replica is unlinked, and a tape's batch stays unrecorded. New names are followed by a sync of the directory, and replacements are write, sync, rename, sync |
| `flock` | Descriptors are close-on-exec, and a tape file that is unlinked while loaded is noticed |
| `O_DIRECT` | Buffers, offsets and lengths are multiples of 4 KiB, and the tail is buffered. Short writes continue, `fdatasync` follows, and a file system that refuses the flag gets buffered I/O |
| Beast | Conflicting `Content-Length` and `Transfer-Encoding` are refused, and trailers are dropped. Its header limit applies per call, which the code makes up for. In 1.5 million generated messages, splitting the input changed no accepted result and failed one assertion |
| Truncation | A short body is an error on both sides, and a third-party pull needs a length or a digest |
| Tape REST API | Routes, statuses, states, per-file errors, echoed paths, an unknown id in a release, and cancellation of all paths or none |

## Left as it is

- libpq resolves a host name with a blocking call, so only the resolver's timeout applies. Numeric addresses avoid it.
- `fta get` does not sync its output, like `cp`. After a power loss of the client, repeating it compares the checksum.
- A directory that a crashed process created is not synced again, and a failed directory sync is repeated by the next
  caller. Both rely on a journalling file system, which commits in order and stops after a journal error.

## Tokens

`src/auth` was read against the WLCG Common JWT Profile 1.3, and libjwt's header and signing code. OpenSSL's behaviour
was tried on 3.0.22. The product uses no macaroons. [defects.md](defects.md) lists five mismatches.

| Subject | Found right |
|---|---|
| Signatures | The key fixes the algorithm, so `none` and HS256 fail. ES256 pads R and S to 32 bytes. `crit` is refused |
| Keys | They come only from the configured source, by `kid`. The download verifies the host and follows no redirect |
| Claims | `aud` is compared exactly, as a string or an array. `exp` has no grace period, and `nbf` has 60 s |
| Scopes | Whole components below the base directory; a missing path rejects the token; `storage.stage` does not read; `storage.create` makes missing ancestors and replaces nothing |
| libjwt | It only signs. Each call has its own object, and the caller frees the result |

These differ from the profile on purpose:

- A token without `wlcg.ver`, `iat` or `jti` is accepted, as are those of other OAuth issuers. The cluster's own tokens can lack `exp`.
- The key set's URL is configured instead of discovered, and is reloaded every 5 minutes instead of every 1 to 6 hours.
- `storage.create` renames directories within its paths too; the profile names only files.
- A scope with a trailing slash cannot delete or rename that directory itself. The check precedes the lookup, so it cannot tell a directory from a file.

## Catalog members that do not start again

Each campaign on new seeds had found another such state, and each fix recognized that one state: a timeout for an idle
standby, another for a closed one, a flag for a lost source, a check for history files and a count of failed starts.
Listing the states showed how many they left out:

| Killed or hung in | State | Before | Now |
|---|---|---|---|
| `initdb`, a clone, a rewind or a removal | Staging directory or marker file | Discarded at the start | The same |
| A clone or rewind whose source goes silent | The tool waits | For as long as the source is silent | Stall, clone |
| The first replay of a copy | Never consistent | Cloned after 10 or 300 s | Stall, clone |
| A timeline switch | History file or partial segment | Removed at the start; a special check under Patroni | Removed at the start, to which a stall leads |
| A divergence that Patroni does not rewind, or missing WAL | Open, and idle | Cloned after 10 s | Stall, restart; stall, clone |
| Crash recovery, or a promotion | Starts as a standby | Recovers | The same |
| Patroni, the startup process or the postmaster hangs | Never settles, or never takes the key | No failover | Stall, restart |
| Any state from which PostgreSQL cannot start | No position | Blocks an election that needs all three | Reports the end of its WAL files |

One rule replaces the five (`docs/catalog-cluster.md`, "Stalls").

| Option | Verdict |
|---|---|
| A fixed time to become a streaming standby | Too short for the clone of a large catalog, or too long for a failover. Progress is read from process titles and I/O counters instead |
| Rebuild only while the primary has a synchronous standby | With one member down it never has one. The rebuild waits up to a minute, and only for a member that is catching up |
| Count a member that cannot start as empty | Loses a commit if it is the only holder because another disk is old. Its WAL files give a bound instead |
| Count an unfinished copy as empty at once, as before | Unsafe by reading: it can stream and confirm commits before it is consistent. It now counts only after a stall, which delays that election by 10 s |

The cost: a divergence or missing WAL is repaired 10 s later than before, and `cluster up` reports a PostgreSQL that
cannot start after 20 s or more instead of 2 s.

`test_sigkill_in_each_step_of_a_recovery_loses_no_commit` ran with six seeds of 16 rounds, on tmpfs on an overloaded
32-core machine. In 14 of the 96 rounds the step did not occur, mostly single-user recovery, which the test no longer
waits for. No commit was lost. Commits resumed a median of 3.1 s after the start, and at worst 21.3 s, with a stall. Three
members stalled, and a restart repaired each.

A one-off script then stopped or killed two to four random processes in each round, and made one disk old, empty or damaged,
on seven clusters for up to seven minutes. Four finished with every commit; commits resumed after at most 40 s. One showed a
flaw in the new rule: a deposed primary whose Patroni hung kept writing WAL, which counted as progress. That is fixed, and has
a test. The other two failed on the damage itself, a deleted `pg_xact`. The guess was that PostgreSQL would not start
without it. It started, and once became the primary and could not be cloned.

## Files that a member has lost

WAL replay creates a missing `pg_xact` segment or table file again and fills it with zeros. A standby that had lost one
caught up, became the synchronous standby and was promoted with no error, and lacked acknowledged rows: about 300 without
`pg_xact/0000`, and a whole page without the table's file. The first test passed before the fix: the zeros also hid the
superuser's password, so the member stalled and was cloned. Freezing the system tables first removed that accident.

| Option | Verdict, by reading unless it was built |
|---|---|
| `pg_checksums` | Needs a clean shutdown. It sees no missing file, and `pg_xact` has no checksums |
| `pg_basebackup --target=blackhole` or `amcheck` after the start | Reads the whole catalog before each election, and the replay has already replaced the file by valid zeros |
| A recorded list of files and sizes | Would see truncation too. But vacuum and index rebuilds shorten and remove files on all members at once, so a power loss could leave three lists that are wrong. Built later, for tables only; see below |
| Clone after every restart | Halves the redundancy for the length of a clone, and cannot help when all members restart |
| Check, before the start, what must exist: `pg_xact` up to the checkpoint's next id, and the files of a table that has a visibility map | Chosen. It needs no state and reads no content. A failure takes the existing path of a member that cannot start |

### Truncated tables

That check accepted every truncation. A standby whose table of 1,005 rows was cut to 0 bytes or to two pages was promoted
with no error, and lacked about 900 or 450 acknowledged rows. The objection to a recorded list disappears for files that
never shrink, so every table now has `vacuum_truncate = off`, as the twelve queue tables had.

| Option | Verdict |
|---|---|
| Compare lengths with the primary's after the replay | Tried on PostgreSQL alone: the replay restores the length, with zeros. A restart of all members has no primary |
| The visibility map against the table's length | Tried: after a vacuum's truncation and a crash it marked about 440 pages of a table of 5 |
| List indexes too | Tried: a dropped index went from 466,944 bytes to 0, and to 16,384 in an interrupted replay. A truncated index made statements fail, and gave no wrong answer |
| The supervisor syncs the files, and then records their lengths | Its `fsync` could consume a write error that the checkpointer must see, and adds I/O beside the WAL |
| Sample the lengths every 2 s, and record a sample once a checkpoint that started after it is complete | Chosen. It syncs no table, and the start reads no table |

The manifest is written by the server, through the connection that took the samples. If the supervisor wrote it, a pause
between the sample and the write could record, after a rewind, lengths that the rewind had reduced. `test_catalog_table_lengths.py`
covers truncation, vacuum, a rewrite and a rewind; its first test fails when the manifest is deleted.

An independent review found one false positive. On PostgreSQL 15.13 a database-wide `VACUUM` applies the first table's
`vacuum_truncate` to all the others, and all three members then refused to start; 15.14 and 15.20 do not. A member now refuses
the older versions. The review's stress test on 15.20 had 73 starts, 71 of them with a manifest, after kills of one or all
members, rewinds and a clone, and no false positive.

The first version did not sync the manifest, on the guess that the window was a small part of a checkpoint interval. On nine
machines with a checkpoint every 30 s, it was empty at 17 of 26 starts after a power loss. The supervisor now syncs it.

`docs/catalog-cluster.md` lists the damage that remains undetected.

## Waiting for all three

The wait was needless in three cases, which are fixed: a last primary that has not restarted, a synchronous standby whose
first attempt at promotion failed, and a member that cannot start but is not ahead. The first two share an etcd key that
names the last member known to have every commit.

It is needed if a supervisor restarts while another member is down, even if the third was the primary throughout. That
member cannot tell this from a partition in which the other two elected a primary and committed, after which one
returned with an old disk. `test_primary_that_missed_a_failover_does_not_lead_with_a_restarted_standby` builds that
history, in which resuming would lose 20 commits.

One trial of each case, with the third member killed and with it paused, watched for 60 s:

| Restarted | Longest time without a commit |
|---|---|
| The primary's Patroni | 1.0 and 2.2 s |
| The standby's PostgreSQL | 1.6 and 3.3 s |
| The standby's etcd, and with it the standby's other programs | 8.5 and 12.4 s |
| The supervisor of the primary, or of the standby | All 60 s; the first commit came 1.3 to 2.1 s after the third member's return |

Two ways around it were rejected. Trusting the restarted disk breaks R8. The two running members could instead agree to
exclude the third from elections until they readmit it. That is a membership protocol beside Patroni's, and it moves the
outage to a partition that passes from the third member to the primary.

The wait also remains if an absent member was promoted and nobody followed it, because PostgreSQL
would reuse its timeline id. A placeholder history file could skip the id; that was not built.

## etcd's memory

The soak's growth was no leak. Periodic compaction with a retention of one hour, and a Raft snapshot every 10,000
entries, level off only after one to two hours; the database stays far below the 2 GB quota. They are now one minute and
1,000 entries. One member's resident memory and database, with 200 additional writes a second:

| Minute | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Before, MiB resident | 62 | 69 | 75 | 82 | 83 | 84 |
| After, MiB resident | 64 | 67 | 65 | 68 | 69 | 69 |
| Before, MiB in the database | 3.5 | 6.9 | 10.4 | 13.8 | 17.3 | 20.7 |
| After, MiB in the database | 3.5 | 6.2 | 7.0 | 7.2 | 7.3 | 7.3 |

With 17 writes a second, memory levelled off at about 59 MiB after 6,000 entries. The Raft log always keeps 5,000, so at
Patroni's few writes a second a 30-minute soak can still end on a rise.
