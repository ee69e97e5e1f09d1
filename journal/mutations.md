# Can the tests fail?

Each row is one rule broken in a scratch build. The checker ran seed 1 once, with 60 s of faults. All of `tests/catalog`
ran against each SQL change, and the module's unit tests against each C++ change. Of `tests/system`, only the two to four
tests nearest to the rule ran, so other tests may catch it too.

| Rule | Change | Catalog or unit tests that fail | System tests that fail | Checker |
|---|---|---|---|---|
| P1 | One tape copy counts as archived | `test_file_is_archived_and_evictable_only_with_every_copy`, 1 more | `test_p1_p4_one_tape_copy_is_neither_archived_nor_evictable` | `archived_without_copies` |
| P1 | A replica is not synced | None | `test_writes_avoid_a_failing_disk[disk.sync_error]` | Missed* |
| P2 | A replica block's CRC32C is not compared | `DetectsAFlippedBitAtEveryOffset` | `test_flipped_bit_is_never_served_and_the_replica_is_replaced` | Missed |
| P3 | A lookup by file id ignores deleted ancestors | `test_deleted_tree_is_purged_and_its_tapes_are_reclaimed` | `test_p3_delete_fails_a_slow_read[/directory]` | Missed |
| P3 | The purge orders no unlink | None | `test_p3_delete_during_a_tape_write`, 1 more | `unlink_late`, `orphan_on_disk`, 3 more |
| P4 | An unarchived replica is evictable | `test_file_is_archived_and_evictable_only_with_every_copy`, 5 more | Did not finish in 5 minutes | Did not finish in time |
| P4 | A pinned replica is evictable | `test_eviction_that_waited_for_a_pin_keeps_the_replica`, 2 more | `test_pin_wins_against_an_eviction_that_has_not_committed` | Missed |
| P5 | A failed disk write is ignored | None | `test_writes_avoid_a_failing_disk[disk.full]`, 1 more | Missed* |
| R1 | A lookup writes no WAL, so it waits for no standby | None | `test_no_answer_precedes_the_confirmation_of_a_standby[HEAD]` (new) | Missed |
| R1 | `synchronous_commit = local` | None | The same test, for `HEAD` and `DELETE` (new) | Missed |
| R6 | The mount is validated before the cartridge is locked | None | `test_server_paused_before_taking_the_cartridge_overwrites_nothing` | Missed* |
| R7 | An older catalog passes the connection check | `test_catalog_behind_a_node_halts_the_cluster` | None: the test of an older backup passes | Missed |
| R7 | An unknown file id counts as removed | None | `test_replica_of_a_file_that_the_catalog_never_issued_halts_the_cluster` (new), 1 more | Missed |

\* On an overloaded machine, where the seed injected 6 to 13 faults instead of about 30.

## What this showed

- None of the tests that ran caught the two changes to R1, until the new one. The test of a deposed primary uses its
  own `INSERT`, so it checks PostgreSQL's configuration and not `execute_batch`.
- One short seed of the checker is a weak detector. Most rules have a second defence (the Adler-32 behind the CRC32C, the
  other replica) or need one exact race. R7 is outside its faults by design. The targeted tests carry that load.
- The first attempt was wrong: it paired a mutated `ftad` with an unchanged `fta`. Each installs its own SQL functions, so
  they kept replacing each other's. Build both. That accident exposed 500s during an upgrade; see [defects](defects.md).

## With the checker's rule probes

The checker then gained probes that aim at single rules. The same 13 changes, against seed 1 with 30 s of faults on an
overloaded machine, once each (5ba00a2): it catches 9, where it caught 2.

| Change | Violation |
|---|---|
| One tape copy counts as archived | `archived_without_copies` |
| A replica is not synced; a failed disk write is ignored | `acknowledged_without_replicas`, each |
| A block's CRC32C is not compared | `wrong_bytes` |
| A lookup by file id does not check that the file is live (wider than above: no check at all) | `read_after_delete` |
| The purge orders no unlink | `unlink_late`, `orphan_on_disk`, 3 more |
| An unarchived replica is evictable | `lost_file`, 5 more |
| Both changes to R1 | `unreplicated_answer`, each |
| A pinned replica is evictable; R6; both changes to R7 | Missed. The targeted tests above catch them |

## With the closing probes

A second defence hid three of those four, so each got a probe in an idle cluster that the second defence cannot pass. The
probes were written from the descriptions above, and someone else built the mutations on e78bbab. Seed 1 with 30 s of
faults then caught all four, in one run each. The other nine were not run again.

| Change | Likely reason for the miss | Probe | Violation |
|---|---|---|---|
| A pinned replica is evictable | The repair recalls a pinned file before the probe looks at the disks | Compares the replicas' names | `evicted_in_use` |
| R7: an older catalog passes the connection check | Unknown file ids and newer tapes halt the cluster too | A snapshot that is 3 s old, and knows all data | `not_halted` |
| R7: an unknown file id counts as removed | The connection check halts the cluster first | A valid replica with an id that was never issued | `not_halted` |
| R6 | The random pause must hit a mount of a tape that another drive then writes | Takes all other drives down first | `unexpected_exit` |

The R6 result does not test its new probe: the random pause hit first in that run, and the cartridge memory halted the
cluster. On the unchanged product the probe paused a write mount of the tape that then received the file.
