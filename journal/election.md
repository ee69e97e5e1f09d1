# The supervisors' own election

**Problem.** The slowest requests of the main job came from the catalog's failover: 6 to 9 s on 0d23ab8, of which 5 s was
the lifetime of Patroni's leader key. Verification made it worse. An unverified member kept taking the key, and Patroni
undid each upstream that the supervisor set, which left the checker's seeds 2011 and 2043 without a primary for minutes.
[docs/election.md](../docs/election.md) has the protocol, and [election-proof.md](election-proof.md) its checks.

**Floor.** Detection (0.6 s), one sync of the promise, two round trips, a promotion (about 20 ms), and the standby's two
connections to the new primary.

| Question | Options | Chosen, and why |
|---|---|---|
| Messages | Requests and replies for each step; each member sends its whole status | The status. Loss, duplication and reordering then need no handling, and there is one message type |
| A voter that forgets its promise | Vectors of incarnations in each message; a second round trip | The round trip (rule 6). Learning the term from f + 1 others is not enough with five members: one of them may promise only later |
| `synchronous_standby_names` | Fixed; with the term in each name | With the term. Otherwise a standby that missed an election confirms a later term of the same primary, and may then rewind to a term in between |
| The candidate is behind | It streams from the highest; it names that one as its successor | The successor, which costs one sync. It streams only from an unverified member, and in a switchover |
| Replication slots | None, with `wal_keep_size`; one for each member | Slots. With `ANY 2`, a standby's half-open old connection and its new one would count as two |
| Forks at a cold start | Rewind to the highest standby; leave them out of the comparison | Left out, unless the others are in dispute. Always leaving them out gave the checker's seed 3007 no primary |
| The member list | In the catalog; beside the promise, ordered by (term, version) | Beside the promise, because an election must work without a database. It follows MongoDB's published logless reconfiguration |

## What each change gave

| Change | Effect |
|---|---|
| The election, with the old client transport | Killed primary: worst request 0.82 to 0.97 s in five trials. Standby killed or paused: at most 0.10 s |
| Term announcements by the catalog server | Killed primary unchanged (0.84 to 0.96 s). Paused primary 0.92 to 1.04 s; the old transport waited 2 s for a silent member |
| A report starts the confirming round trip at once | Candidate to elected on an idle cluster: 104 and 120 ms before, 6 and 20 ms after |

Old against new, alternately, three runs each on 32 cores, with the primary paused: 6.48 to 7.65 s against 0.74 to 0.79 s.

## What failed

- **One damaged page on the former primary blocked every election,** because it had the most WAL and could not stream it.
  Its supervisor now serves the files.
- **A member that led only briefly cannot be rewound:** PostgreSQL 15's `pg_rewind` takes the timeline from the last
  checkpoint. A checkpoint 3 s after each promotion narrows this, but a quarter of the checker's rewinds are still clones.
- **Healthy members differed at a cold start.** A standby that starts at a checkpoint hides the commits that were then
  waiting for their quorum, until it replays a later commit. With the third member empty this was a dispute, and nobody
  led. The comparison now ignores rows that the two snapshots explain.
- **A rewind counted as a clone,** so after one failover only two independent copies were left, and one damaged member
  caused a dispute. A rewound copy now keeps its origin. The cost: it has the primary's `pg_xact`.
- **The primary resigned while it waited for a clone,** because its catalog server could not commit either. Nobody could
  then be elected. The server counts as stalled only while the supervisor's own probes commit.
- **A deposed primary kept running** if its successor was unreachable, because it was stopped only after the connection to
  that successor. It could confirm nothing.
