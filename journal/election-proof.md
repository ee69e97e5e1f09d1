# Checking the election

With Patroni and etcd gone, a mistake in the election loses acknowledged commits. Three checks were written apart from
the election's code: a Spin model of [the rules](../docs/election.md), a simulation of the state machine's own code, and
a reading of the driver against PostgreSQL 15. Each found defects that the others could not.

## Spin

`tests/model/election.pml` has no message queues: a message is a read of the sender's state, on which the recipient acts
later. It has no timeouts either, because anyone may propose a term at any time. It checks safety only. It is no proof for
all sizes: every search has bounds. "Restarts" include old and empty disks, one at a time.

| Members | Elections | Writes | Restarts | List changes | Other bounds | Search |
|---|---|---|---|---|---|---|
| 3 | 1 | 1 | any | 0 | | exhaustive, in CI |
| 2 | 2 | 1 | any | 0 | | exhaustive, in CI |
| 3 | 2 | 1 | 1 | 0 | 2 candidates, 1 member restarts | exhaustive, in CI |
| 5 | 1 | 0 | 1 | 0 | 2 candidates, 1 member restarts | exhaustive, in CI |
| 3 and a spare | 1 | 0 | 1 | 1 | 2 candidates, 1 member restarts | exhaustive, in CI |
| 3 and a spare | 1 | 0 | 0 | 2 | | exhaustive, in CI |
| 4 | 2 | 0 | 0 | 2 | 2 candidates, which remove each other | exhaustive, in CI |
| 3 | 2 | 1 | 1 | 0 | | exhaustive, 5.3 million states |
| 3 | 2 | 0 | any | 0 | | exhaustive, 6.1 million |
| 3 | 3 | 0 | 1 | 0 | | exhaustive, 11.0 million |
| 4 | 1 | 1 | 1 | 0 | | exhaustive, 2.7 million |
| 5 | 1 | 1 | 1 | 0 | 1 candidate, 1 member restarts | exhaustive, 1.3 million |
| 5 | 1 | 0 | 2 | 0 | 2 candidates | **partial**: stopped at 14 million |
| 5 | 3 | 0 | 0 | 0 | 2 candidates | **partial**: 17 million |
| 3 to 5 (four searches) | 1 | 0 | 1 | 1 or 2 | | **partial**: 11 to 17 million each |

None has a violation. Each promotion writes a record too, so a search with 0 writes still has commits. Each of 17 removals
of a rule or a clause gives a violation, under bounds in which the whole protocol has none. All of `tests/model` takes
52 s with four workers, and 3 minutes of CPU.

The model showed three rules to be missing from the first draft:

- A candidate that streams from another member can reach a later timeline, and PostgreSQL then does not pick the term's
  number. A timeline now counts as a term.
- A change between two and three members does not tolerate an old disk. After `{a,b,c}` becomes `{a,b}`, a rolled-back `b`
  learns the term from `a` alone, and votes again in a term that it gave to `c`. A removal must now leave three members.
- A rewind whose source has restarted with an old disk turns one old disk into two.

Not every clause is needed. The confirmation (rule 6) makes no difference with three members, but does with five. Without
the term in a standby's name there was no violation in three elections of three members; the rest of rule 8 is needed. "At
most one empty member" matters only beyond one old disk, and is not modelled. All stay.

One wrong guess: the first invariant said that a primary holds every committed *record* of earlier terms. A record that
term 3 inherits from term 1 and commits is rightly absent from term 2, so only a term's own commits can be required.

## Simulation

`tests/model/simulation` links the real `Election`. PostgreSQL, the executor, the runner and the verifier are models, so
it cannot find a defect in their code, only in their design. A schedule has 1 to 5 members, and its own subset of 17 kinds
of faults, some of them triggered by protocol steps. Then all members must recover, and survive the permanent failure of a
minority. Each recovery has 90 simulated seconds, so this finds deadlocks, and says nothing about failover times.

**Seeds 1 to 1,000,000 have no violation** (about 2 core-hours). They had 4.4 million promotions, 3.2 million replaced disks,
3.5 million accepted switchovers and 258,000 changed inventories, in 151 simulated days. In 4,396 of them (0.4%) the
election halted, which the check allows only in one case: a member had given up its copy, and an old or empty disk left no
listed member with that WAL. It can hold acknowledged commits, so one disk fault during a rewind or a clone can still
destroy some; the election then waits for an operator. Keeping the previous copy's WAL until the new one opens would
close that window, and is not built.

| Defect | Found by | Fix |
|---|---|---|
| A rewinding member reported as empty, and so used up the one tolerated disk fault | Reading; 50 schedules confirmed it | It reports the position of its previous copy |
| That position, as first proposed, included the uncommitted tail, and blocked elections | 1,000 schedules | After a fork, it is the fork |
| Taken from the last poll, as proposed next, it was too low | 2,400 schedules | It is read after the kill |
| A clone copied a former primary that had restarted with an old disk | 1,400 schedules | `target_session_attrs=primary`, which `pg_basebackup` and `pg_rewind` obey (tried on 15.18) |
| A candidate with a full disk kept its voters for ever | Reading; 1% of schedules | It steps down |
| A removed member with one more record kept all others unverified | 1,200 schedules | Only listed members count |
| A candidate ignored a primary of its own term after a list change | 12,000 schedules | It steps down |
| A candidate kept a term in which a needed member had voted otherwise | 36,000 schedules | It proposes a new term |
| An emptied member learned the term from three joining machines alone | 127,000 schedules | It learns again under the real list |

The last fix came with a narrower check: a member may have too low a term while it still has a later inventory's list,
under which it can follow nobody. `election_test.cc` covers the case directly, and fails without the fix.

### Can it fail?

At first it checked only lost commits and double promotions, and **noticed 7 of 15 mutations for the right reason** in
10,000 schedules each. Faults triggered by protocol steps added one. Losing a commit without rule 6, for example, takes a
partition, a switchover, an old disk and a change of side, in order and within a second. So it now also checks the
invariants from which safety follows: one report in a term, a majority that holds the promise at one moment, a learned term
that covers earlier votes, a caught-up copy that has all earlier commits, and a list that a majority has saved. That
found the last defect above.

`run_mutations.py` now has 14 mutations, and each fails within about 2,200 schedules. Two more were never noticed, and
are not in it, because other code covers for them. Counting reports with another list changes nothing in 50,000
schedules, since a voter adopts the candidate's list before it confirms. Not adopting a timeline as a term changes nothing
in 25,000, since a candidate also checks its own timeline. Spin shows that both rules are needed.

## A rewind need not end being caught up

At first it did, and three members then elected nobody if the new primary died while its predecessor was rewound. Since a
member reports the position of the copy that it gave up, its report stays truthful, so it now remains caught up unless its
copy vanishes without a position. The exhaustive searches, the million schedules and the mutations above ran with this
change; the partial searches ran before it.

## Reading the driver

These were fixed without being reproduced:

- A probe commit was abandoned after 5 s, but its backend waits on, and holds one of 24 WAL sender slots. After two minutes
  of waiting for clones, no standby could have connected again.
- A verification query can block a standby's replay for 30 s, and so its fence. The fence now ends such queries.
- A fence whose position moved was never reported as done again.
- A change of members dropped the replication slot of a member that was still being cloned.
- A dead member's last message could name a successor, which then deposed a healthy primary.

## Not covered

`force_quorum`, the address book, a machine that is restored with its memory, WAL that is damaged under a running
supervisor, growth from fewer than three members, and an inventory that keeps fewer than two of the current members.
