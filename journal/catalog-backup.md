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

The asynchronous mode was no faster, because it made the same extra call. After a promotion Patroni set
`synchronous_standby_names = '*'`, which the receiver matched, so the wait always required a standby's slot as well.

**A wrong guess.** The first test of a broken chain renamed the last segment to number 0. `pg_receivewal` takes that as an
empty directory, and silently continues from its slot. Deleting files from `wal/` by hand can thus leave a gap. Both the node and
the restore now look for one.

**Accepting an older catalog** is an offline step on each machine instead of a mode of the running nodes, so that no
node has a code path that tolerates unknown data. It sets aside every unrecorded replica, not only those with unknown
ids: an upload that the old catalog shows as pending would otherwise be aborted and unlinked.

## Backups without outages

**Problem.** On 0d23ab8 a node streamed only after its base backup, so the first node and every new chain stopped all
commits. Five failures of `pg_receivewal` started a new chain, whatever their cause. `test_backup_availability.py` showed
two causes there: WAL beyond the new primary's fork, and a short `.partial` file.

| Option for a chain without a base backup | Outcome |
|---|---|
| It always confirms | Rejected. If the other node is down, a commit is then only in WAL that no base backup leads to |
| It never confirms | Safe, but one restart of the other node during a long base backup is an outage |
| It confirms if it starts within the other node's WAL, and the restore merges both | Chosen |
| Nothing waits until some node has a base backup | Chosen too. Such a wait protects nothing, and streaming first would still stop commits until the new node's machine is up |

One outage is left on purpose: a gap in the WAL while no other node has streamed from the primary. Acknowledging then
would break the guarantee.

The switch from not waiting to waiting needs an order. The node commits its row in `base_backups`, reads the primary's
position, waits until its stream has flushed that, and only then gives the base backup its name. The same quorum commit
proves that no failover can fork before the base backup's end. The row is needed because slots vanish in a failover.

**A bug that the tests found.** The node restarted its stream right after that, and derived its row from a cached "no base
backup", which deleted it. Commits were acknowledged without the backup until the slot had a position, and the restored
catalog halted the nodes.

A receiver of our own was considered, and not built. Resuming from a fork only needs the right partial file in the
directory. It is the new timeline's, so the fork's segment is transferred once and not twice. That skips the history
files of terms in between, for which the restore writes placeholders.

The node used to ask all members in one call, which waits 0.7 s for a paused one. It now has a thread for each. Deleting
an old base backup moved to another thread for the same reason: answers wait for this loop after a failover.
