# Who may lead after damage

**Problem.** A member that was damaged while stopped, and later led, lost rows for the whole cluster. On 0d23ab8 the tests
in `test_catalog_verification.py` get 404 for acknowledged files after one zeroed page of `files` or `entries`, lose moved
files after one stale page, and lose a row after one cleared `pg_xact` bit. [member-comparison.md](member-comparison.md)
covers how two members are compared. This entry covers what is done with the result.

| Question | Options | Chosen, and why |
|---|---|---|
| Who judges | One coordinator; each member for itself | Each for itself. A verdict then needs no agreement protocol, and no member can make another discard its data. A member that finds a difference names the other, which starts its own pass. The cost is one pass for each member |
| How a clone is recognized | A flag that the supervisor sets; a file in the data directory | The file. `pg_basebackup` and `pg_rewind` copy the source's, so it works whoever ran them, and survives a restart |
| When a damaged primary steps down | At once; when another member is verified | The latter. With no successor, stepping down turns a few failed requests into an outage |
| When its data is discarded | At once; when a majority is verified | The latter. Its WAL is intact, and can be the second copy of a commit |
| How a running member learns of a read error | `pg_stat_database.checksum_failures`; the server's log | The log, by SQLSTATE. The counter omits I/O and index errors. Only a checksum or read error is a verdict; other corruption errors start a pass |

The manifest of table lengths and the checks of file lengths are deleted, and with them the need for PostgreSQL 15.14.
Their tests for truncated and missing files pass with the comparison alone.

## What failed

- A new cluster's standbys are both clones of the first member. The first version confirmed a clone only at its next
  periodic pass, so damage in the first minute gave a dispute in place of a repair. A clone now runs a pass as soon as a
  third copy can confirm it, and its status is `verifying` until then.
- The audit's catalog checks write their findings, so they failed on a restored copy, which is still a standby, and no
  restore could lead. They now only read there.
