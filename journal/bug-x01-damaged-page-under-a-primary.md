# X1: a damaged page under a running primary gave wrong answers

**Found by:** the project's own history checker and journal.

**How it showed:** After one lost write, an archived file answered 404 or a deleted one returned. Once the primary wrote to the page, all members had the damage.
The checker had an allowance for this, which is now deleted.

**Cause:** PostgreSQL accepts a page of zeros, an older version of a page and a shorter file. Only the next pass compared the rows.

**Fix:** `src/page_guard` interposes on the server's file calls, and fails a read that contradicts the last write or first read.

| Question | Decision |
|---|---|
| A restart of the postmaster | The supervisor owns the table, so a demoted primary needs no new pass. A page whose write was interrupted becomes unknown; replay rewrites it |
| Base backups and rewinds hold no buffer lock | Each page has a version. A mismatch counts only if the version was the same before and after the read. `pg_rewind` reads through stdio, and both trust directory listings, so `fopen` and `opendir` are covered too |
| A full table, or a library that does not load | The access fails, or the server exits. Nothing runs unguarded |
| The verdict | The library writes its own log line, so it does not depend on how PostgreSQL words or handles the error |
| Installation | The library is embedded in `fta` and loaded from a memory file, so neither permissions nor `noexec` matter |

Two attempts failed:

- The first version computed the checksum from the caller's buffer. Damage seed 9503 then judged an intact member damaged, because PostgreSQL changes a page
  of `pg_multixact` while it writes it. The guard now writes a copy. The checker's new `false_damage_verdict` found this.
- Setting `LD_PRELOAD` in the supervisor broke wrappers that set it too. The server now loads the library through an argument, and executes itself again.

It costs about 0.5 µs of CPU for each page that is read from the page cache (3.3 before, 3.8 after), and 2 µs for each page that a new table gets (18.9 before, 20.9 after).
These are medians for one backend and a table of 20,000 pages with 16 MiB of shared buffers, averaged over two runs of the test build on a loaded machine.
A damaged standby whose replay needs the page stops confirming commits until it is cloned.

**Test:** `tests/system/test_page_guard.py`, `src/page_guard/page_table_test.cc`, and `campaign.py --damage-seeds`. On 36844ca the stale page gave 404.

The script that first showed this bug no longer runs to its end. It requests a switchover to the first member that does not lead. That is now the damaged
member, which has stepped down and is being cloned, so the command is refused.

Damage seed 9501 then failed once as `not_repaired`. The damaged former primary was rewound, and its replay failed on the page 16 times before the rule for
stalls replaced it. A copy that is known to be damaged is now discarded before each start or rewind, if the other members allow that
(`test_standby_that_cannot_start_with_its_damage_is_cloned_without_a_stall`).

In that campaign, seeds 9500 and 9503 to 9506 also failed, as `unreadable_file`, and the rest was not run. In the two that were examined, the final read-back
proceeded steadily at about 12 files a second until its 90 s ended. The clusters shared a disk, and the load average was about 150 on 32 cores. That is the likely cause, but it is not proven.
After the fix for 9501, and with the data in RAM, 9500 to 9519 passed in one run: 310,217 operations, and the damaged member led in 16.

## Tables that a crash left locked

An independent review of the fix, run by a model, found a remaining case. The guard trusts its first read of a page, so it depends on the pass. That left out
tables that replay had locked, and still verified the member. After a crash of all members under an exclusive lock on `entries`, a member with a
stale page of that table led. An acknowledged file then answered 404 for the 25 s of the run, and no member was judged damaged.

A check after the promotion would be too late, because a hint bit sends the page to the standbys. The comparison therefore reads the files of such relations,
after a restartpoint on both members, and compares the pages that neither has changed since. It compares their items: by PostgreSQL's source, two backends that
log a hint at once can leave different LSNs on intact members. It costs one restartpoint on each member, only while a relation is locked.
Locked sequences and visibility maps are not compared until the next pass, and a sole copy has no witness.

**Test:** `test_damage_to_a_relation_that_a_crash_left_locked_is_found_before_a_promotion` in `tests/system/test_damage_verdicts.py`.

The same review found that `ulimit -f` ended the member without a message when it created the guard's table. It now names the limit
(`test_member_names_a_file_size_limit_that_prevents_the_guard`).
