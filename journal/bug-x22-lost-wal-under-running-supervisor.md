# X22: a member counted as caught up after its disk had lost WAL

**Found by** two independent black-box tests, of the election and of recovery, run by a model.

**Symptom.** One standby was cut off, a page of the primary's WAL was zeroed (or an old disk was mounted over its directory), and the
other standby crashed. The primary resigned, replayed up to the page, and elected with the stale standby. The intact member was
rewound, and acknowledged commits were gone.

**Cause.** "Caught up" lasted as long as the supervisor. But PostgreSQL reads its position from the disk at each of its own starts.

**Fix.** Rule 12 of docs/election.md. `OrderExecutor` asks a server that confirms commits for its flushed position before it stops
it, and compares that with every position that it later reports as final: after a replay, for an empty directory, and for a server
that cannot start. No answer, or a lower position, starts a new incarnation that has not caught up. A lower position also
repeats the verification. Each incarnation saves `election.json` again, since that file can be old too.

Comparing with the last periodic poll was rejected: a paused supervisor has seen none of the last commits.

The final query and the kill are not atomic, and a commit that was confirmed between them could be lost with the end of the WAL. Before the query, the supervisor
now sets a flag in the page guard's memory, at which the WAL senders and the WAL receiver stop in `send`. Whatever they have sent was flushed before the query.
SIGSTOP was rejected, because a stopped process can hold a lock that the query needs.

**Cost.** One query before each restart of PostgreSQL (2 s if it hangs), and one read of the last segment after it. With three members of
which one is down, a crash of the primary's PostgreSQL now stops commits until the third returns, as a restart of its supervisor does.
So does a crash of a standby's PostgreSQL together with the loss of the primary: the survivors cannot tell it from the third test case below, in
which the standby has lost the end of its WAL. Four older tests caused that crash by killing paused WAL receivers, to keep WAL from the standbys.
They now pause the primary's WAL senders instead.

**Tests.** `tests/system/test_member_wal_loss.py`; `OnlyAnIncompleteRecordMayRemainBeforeTheFlushedPosition`; the checker's fault
`zeroed_wal_catalog`; the simulation's fault "damaged WAL", which detects the mutations `stay_caught_up_after_wal_loss`,
`trust_crashed_server` and `ignore_shorter_wal`.

The checker's fault has not shown the loss on 36844ca in three short runs, so it is no evidence for the fix. In one, a checkpoint seems to have
followed the damage. With five members it kills three standbys, and leaves no majority that could elect.
