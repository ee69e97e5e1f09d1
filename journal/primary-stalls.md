# A primary that commits but does not serve

In checker seed 5049, the clock of the primary's PostgreSQL was 1 h behind for 4 s, and then 1 h ahead for 4 s. A minute later
the status stopped for good, with one primary, four standbys and nothing in any supervisor's log. The run's logs are lost.

## Reproduction

| Attempt | Outage |
|---|---|
| The seed, six times; once more with only its clock and backup faults | None |
| The same two jumps on the primary under the checker's workload, with no other fault | None |
| The same, but 1 h ahead for 60 s | Yes. Two backends were deadlocked for good, others queued behind them, most status calls timed out, and the supervisor logged nothing |

PostgreSQL's lock timeouts and deadlock checks are deadlines on the wall clock. A wait that begins before a step back loses both
for the size of the step. The workload has real deadlocks now and then, which normally cost 100 ms. The server abandoned the two
backends after 30 s, but they kept their locks. Its probe takes no such lock, so it kept committing.

With a real clock, both waits have to span the step. libfaketime widens that to the whole time that the clock is ahead, apparently
because it fakes nothing in a signal handler that interrupts one of its wrapped calls. For the same reason the processes that the
postmaster forks from its handlers keep the real clock, so **the checker's jumps do not reach autovacuum**. The system test hides
`select` and `epoll_wait` from the library, and then autovacuum stopped after the step too.

That this was the cause in 5049 is an inference from the symptoms and the jump.

## Wrong guesses

Reading the code for waits without a bound found nothing in the shared quorum commits, but three other stops with the same
symptoms. `tests/system/test_primary_stalls.py` reproduces each.

| Stop | Fix |
|---|---|
| Once answers had waited `catalog_wait_s` for the backup, each overdue one abandoned its query after 50 ms and reconnected. With a slower query and enough clients, the backlog never drained | An overdue answer starts no query, and a query has its own timeout |
| `pg_receivewal` hangs, and its node only checked that the process exists | The node checks its position on the primary |
| The nodes cannot reach the primary's port, but the members can reach each other. Leases stand still without heartbeats, so nothing is logged | The members compare their client counts |

## Options

| Option | Decision |
|---|---|
| Resign after any step back | No: a time service that steps all machines would cause a failover, and it does nothing for a backend that hangs for another reason |
| End the lock waits from before the step, and reload the configuration | Chosen |
| Resign if an abandoned backend does not exit | Chosen, as the bound for every cause. It takes 45 s. `client_connection_check_interval` ends the backends that are merely slow |
| Resign if no client has had an answer for some time | No. Other calls succeed beside a deadlock. And while the backup nodes are down, each failover would restart the base backup that the answers wait for |
