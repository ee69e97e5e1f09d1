# Catalog backup

**Problem.** The loss of all three members must lose no acknowledged write and bring back no deleted file.

| Option | Outcome |
|---|---|
| `archive_command` | Not built. It archives whole 16 MiB segments, so the newest commits are always missing |
| `pg_receivewal` as a second synchronous standby | Not built. Patroni owns `synchronous_standby_names`, and PostgreSQL cannot express "this standby and any of those" |
| `pg_receivewal`, with nothing waiting for it | `backup_is_synchronous = false`. Any gap, even of one heartbeat, halts the nodes after a restore |
| The reply waits for the receiver's slot | Chosen. One more round trip, which polls `restart_lsn` every millisecond |

Median of 200 sequential 1 kB PUTs in three alternating rounds (`bench/backup_cost.py`; test build, data in memory, 32
cores at a load average of 100): 3.0, 5.2 and 3.1 ms without a backup node; 4.2, 6.8 and 5.4 ms synchronous; 6.2, 5.5
and 6.9 ms asynchronous. Throughput was not measured.

The asynchronous mode is no faster, because it makes the same extra call. After a promotion Patroni sets
`synchronous_standby_names = '*'`, which the receiver matches, so PostgreSQL could confirm a commit that only one member
has. `wait_for_backup` therefore always requires a standby's slot as well. That mode gains only availability.

**A wrong guess.** The first test of a broken chain renamed the last segment to number 0. `pg_receivewal` takes that as an
empty directory, and silently continues from its slot. Deleting files from `wal/` by hand can thus leave a gap that
only the nodes' check after a restore detects.

**Accepting an older catalog** is an offline step on each machine instead of a mode of the running nodes, so that no
node has a code path that tolerates unknown data. It sets aside every unrecorded replica, not only those with unknown
ids: an upload that the old catalog shows as pending would otherwise be aborted and unlinked.
