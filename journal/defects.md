# Defects

## Found by reading the catalog and its callers

Tests are in `tests/catalog/` unless a path is given.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Nodes start once without their disks. When the disks return, the only copies of unarchived files are unlinked | The empty start reported the replicas lost, and the inventory took "no record" for an order to unlink, against R7 | The inventory records a replica again if its file is live and has no other readable copy | `test_returning_disk_keeps_the_last_copy_of_a_file`; `test_disks_that_return_after_a_start_without_them_lose_nothing` in `tests/system` |
| Both replicas are lost after a drive has read the file, and the finished tape copy is booked as dead bytes | Declaring the file lost deleted its claimed job | A claimed job stays until it is recorded, which queues a recall for the other copy, or deferred | `test_copy_that_is_being_written_survives_the_loss_of_both_replicas` |
| Unarchived files keep one usable replica while a node restarts in a loop or hangs in its inventory | Only expiry and readiness started the repair sweep, and each restart renews the lease | Registration starts it too | `test_node_that_restarts_without_becoming_ready_has_its_files_copied` |
| After two repairs both replicas are in one failure domain, and no copy is ordered | `needs_copy` counted replicas | It looks for one in another domain, and so does the repairer | `test_replicas_in_one_failure_domain_need_a_copy` |
| A file is reported on disk, and every read is 503 until the node restarts | An abandoned attempt of `publish_replica` committed after the eviction, and the node ignored notices for replicas that it lacked | The node reports such a replica as lost | `test_late_duplicate_of_a_publish_leaves_no_record_without_data` in `tests/system` |
| The first PUT after `cluster up` is sometimes 507 `too-few-nodes`, in any system test | The gateway's list of nodes is up to 0.25 s old | It refreshes the list before that refusal | `test_put_is_accepted_as_soon_as_a_second_node_is_healthy` in `tests/system` |
| A file that exceeds the tape marks each tape full, and blocks the queue behind it | The claim stopped at the first job that did not fit | It defers a job that a blank tape of this size could not hold either | `test_file_larger_than_the_tape_blocks_no_other` |
| After directory moves a file of the maximum size fits no tape, and `fta tape dump` cannot extract a file | The header's path exceeded the limits. Refusing the move would need a walk of the subtree | The header gets `/long-paths/FILE_ID/NAME` | `test_moves_that_lengthen_a_path_leave_the_file_archivable` |
| A tape stays mounted for ever after its server restarts with fewer drives | The leader ordered a mount between `register_node` and `register_drives` | `register_drives` revokes the mounts of drives that it removes or moves | `test_mount_of_a_drive_that_a_restart_removes_is_revoked` |
| A staged file on disk that waits for pin budget is read from tape | A recall job was its only way to wait | It waits in `pin_waiters` for `grant_pins` | `test_pins.py` |
| One user pins the whole recall share with files on disk, and concurrent requests exceed it | The budget had no limit per user, and was the leader's last figure | It is computed from the exact totals, per user, under a lock for large requests | `test_one_user_cannot_pin_the_whole_share`, `test_pin_that_waited_for_another_sees_the_budget_that_is_left` |
| A user's recall waits for as long as another user is blocked | The shared job stayed with the smaller request, even a blocked user's | A user who is not blocked takes the job | `test_blocked_user_does_not_hold_up_a_shared_recall` |
| Recalls stay on an unusable tape although they have another copy | Each reroute took the first 2,000 jobs, which can all have one copy | It skips those | `test_single_copy_files_do_not_keep_others_on_an_unusable_tape` |
| After a backward clock jump a failed tape, or a deferred job, waits for the length of the jump | `retry_at_s` is wall-clock time | A failure in the future, or a job's delay of over a minute, ends the delay | `test_backward_clock_jump_ends_retry_delays` |
| 8,192 connections could each buffer 64 MiB of JSON | The limit was per request | A total of 256 MiB, charged as bytes arrive; 503 beyond it | `ServerTest.LimitsTheTotalOfBufferedBodies` |
| A poll lacks the entry for a second spelling of a path | Repeats were dropped by canonical path | The row keeps all spellings | `test_each_entry_gets_its_own_answer_under_its_own_spelling` in `tests/system` |
| A token with `typ: at+jwt` has a "wrong signature" | libjwt rejects every `typ` but `JWT` | OpenSSL verifies the signature | `TokenTest.AcceptsAccessTokensOfRfc9068` |
| The same, if the owner is blocked after both requests | Only a new request chose the owner again | A shared job lists its users, and `reassign_recalls` moves it. A partial index keeps a blocked user's other jobs out of that scan | `test_shared_recall_leaves_an_owner_who_is_blocked_later` |
| A stage request waits for ever if no copy's tape loads | Only read errors counted as attempts | The request fails once each tape has failed four loads in a row, one of them since the request. Failures after the load do not count, or a buffer outage would fail whole requests | `test_recall_fails_once_every_copy_has_failed_to_load_since_the_request`; `test_stage_request_fails_if_no_tape_loads_and_succeeds_when_repeated` in `tests/system` |
| A repack of cached files takes the ingest floor, and PUTs get 507 | Both replicas became unevictable without a reservation | One is held, and only if the node's repack class has room. A budget in the catalog was rejected: it would stall the sweep, and it sees no single node | `test_repack_recalls_a_cached_file_that_is_evicted`; `test_repack_of_cached_files_leaves_the_ingest_floor` in `tests/system` |
| Notices for a node that never returns accumulate | Nothing could declare it gone | `fta node remove`. The node's row stays: without its heartbeat count, its return would look like a restored catalog and halt the cluster | `test_removed_node_keeps_no_rows_and_can_return_with_a_last_copy` |
| An admitted upload gets 507 in mid-stream | Its reservation counts on evictable replicas, and a pin can win the race for them | None. P4 and P5 hold, and `docs/api.md` says so. Evicting before the admission would put a commit and an unlink before the first byte | `test_upload_whose_space_is_pinned_after_its_admission_is_refused_explicitly` in `tests/system` |
| System tests accept an audit that could not reach a node | `check_audit` looked only at the violations | It requires `is_complete` | |

## Found by reading the dependencies

See [dependency-review.md](dependency-review.md). Tests are in `tests/system/test_catalog_stalls.py` unless stated.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A former primary that is promoted again acknowledges commits that no standby has, against R1 | Patroni empties `synchronous_standby_names` at a demotion. Commits wait only once the checkpointer has read the new value, and it can be busy | The included base file sets `*` | `test_former_primary_waits_for_a_standby_although_its_checkpointer_is_busy` |
| With `client_min_messages = error`, a cancelled commit is acknowledged | Its warning was suppressed | Each connection sets the level | `test_cancelled_commit_is_not_acknowledged` |
| A DELETE, MOVE or PUT with a false `If-Unmodified-Since` or `If` destroys the file; so does `If-None-Match` except on PUT | Only `If-Match` was refused | They get 400 | `test_delete_with_a_false_condition_keeps_the_file` in `test_http_api.py` |
| On NFS, `fta get` can report success for a file over quota | The error comes from `close` | It is checked before the rename | None; not reproduced |
| A copy that has confirmed commits, but is not yet consistent, counts as empty in an election | Only "not open" was checked | It counts so only after a stall | None; not reproduced |
| A node aborts on an empty chunked body that arrives in pieces | An assertion of Beast 1.81, which every build enables | The parser gets the first five bytes together | `ServerTest.ParsesAnEmptyChunkedBodyThatArrivesByteByByte` |
| No commit after a failover, while the other standby's clone waits for the silent former primary | A running clone or rewind had no timeout | The stall rule | `test_clone_whose_source_goes_silent_is_repeated_from_the_next_primary` |
| No failover if a process of a standby hangs | Nothing restarted it, and a hung postmaster made its supervisor answer too late to count | The stall rule; a shorter query in the report | `test_failover_completes_although_a_process_of_each_standby_hangs` |
| Any member that cannot start blocks the election after a restart | Its position needed a running server | It reports the end of its WAL files | `test_member_that_cannot_start_*` |
| With one member down and one being cloned, a restart of the primary's Patroni stops the catalog | Only the synchronous standby could lead without a comparison | So can the last primary | `test_last_primary_leads_again_with_one_member_down_and_one_not_caught_up` |
| A backward clock step deposes the primary | Patroni times its loop and its lease renewals by the wall clock | It gets a monotonic clock | `test_backward_clock_step_causes_no_failover` |
| A member that has lost a `pg_xact` segment or a table file is promoted, and acknowledged rows are missing | WAL replay creates the file again, with zeros | The supervisor checks the file list before the start. Other damage stays a limit | `test_member_that_has_lost_a_file_is_rebuilt_before_it_leads`, `data_files_test.cc` |
| `storage.create:/a/` creates a file `/a` | Normalization dropped the slash, which the WLCG profile makes significant | Such a scope allows only stat and directory creation on its own path | `PrincipalTest.ATrailingSlashExcludesAFileOfThatName` |
| A token with `wlcg.ver` 2.0 is accepted | The claim was not read | Only the major version 1 passes | `TokenTest.RejectsInvalidClaims` |
| A withdrawn key works for as long as its issuer is unreachable | The keys never expired | `key_lifetime_s`, two days | `TokenTest.KeysExpireWhileReloadingFails` |
| An encrypted signing key makes a node prompt for a passphrase, and a secp256k1 key signs tokens as ES256 | OpenSSL's default callback; only the key's length was checked | An empty passphrase, and a check of the curve | `TokenTest.SigningKeyMustBeAnUnencryptedP256Key` |
| Two spaces after `Bearer` give 401 | One was assumed | They are skipped | `TokenTest.AnotherNodeVerifiesOwnTokens` |

## Found on separate machines

See [fault-campaign-machines.md](fault-campaign-machines.md).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a power loss the catalog waits for all three members for ever (seed 12) | A former primary had fetched the new timeline's history file and was restarted before its rewind. PostgreSQL then exits with "requested timeline 5 is not a child of this server's history" | The supervisor removes the history files of timelines for which the member has no WAL | `test_member_that_has_fetched_the_history_of_an_earlier_fork_starts` in `tests/system` |
| After a clock step a primary runs without standbys, and Patroni keeps trying to start a second server (seed 12) | Patroni compares the start time in `postmaster.pid` with one derived from the boot time, which moves with the clock | It compares the process's working directory | `test_patroni_recognizes_a_postmaster_that_started_before_a_clock_step` in `tests/system` |
| A pin of 1 s is still held after four minutes (seed 10) | It was granted while the primary's clock was an hour ahead. A forward step would also have ended pins early | Pins expire by `uptime_s` | `test_clock_step_neither_ends_nor_extends_a_pin` |
| With 434 processes the catalog elects no primary after a failure ([scale-out.md](scale-out.md)) | Their connection attempts delayed the supervisors' queries beyond the timeout | The rate of searches for the primary is limited for the whole cluster | `SearchLimiterTest` |
| After a power loss of all machines (seed 22), or a restart (local seed 105), the catalog stays down: a standby never becomes consistent, and the others wait for its position | It had streamed part of a new timeline's first segment, which takes precedence over the complete segment of the old timeline | The supervisor removes such a segment before the start, if it has a gap before the fork | `test_member_whose_first_segment_of_a_new_timeline_is_incomplete_starts`, `wal_directory_test.cc` |

## Found by the checker and by the failover benchmark

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a restart of the whole cluster, a catalog member stays "catching up" for minutes (seed 14) | It was killed in a rewind. Patroni started it while no member led, so with no source, and never reconfigures a server that refuses connections. Only the 300 s timeout applied | An incomplete copy that sees no leader gets the 10 s stall timeout, and is cloned | `test_incomplete_clone_that_starts_without_a_primary_is_cloned_again` |
| The catalog waits for all three members for ever, because one cannot start (seed 103) | It had a newer timeline's history file, and Patroni restarted PostgreSQL without the supervisor's removal of such files | With no primary, the supervisor restarts a member that has those files and does not answer | `test_member_that_has_fetched_the_history_of_an_earlier_fork_starts[True]` |
| Deleted files stay on tape after a library returns with an old disk, against P3 (seed 15) | The tapes were scratch with no dead bytes, so their loss ordered no erase mount. An erased tail that came back was not noticed at all | A loss makes the tape due for a relabel, and the library scan reports tails | `test_deleted_file_that_an_old_disk_brings_back_is_erased_again` |
| A paused tape server's jobs wait 15.5 s, against 5 to 6 s after SIGKILL | The next write mount chose the same tape, and waited 11 s for a cartridge that the paused process held | Expiry makes the server's tapes unmountable for 4 s | `test_tape_of_an_expired_server_is_avoided_at_first`; `bench/failover.py` |
| A bulk delete of two paths misses a file that a MOVE takes from one to the other, and reports both as not found (seed 230; 261 of 1,000 synchronized attempts) | It locked only the names that it found | It locks an absent name with a placeholder entry, at 90 us each. A final check of the absent names would not be linearizable, and the exclusive namespace lock would stop all uploads | `test_bulk_delete_finds_a_file_that_moves_between_its_paths`, `test_upload_waits_for_a_bulk_delete_that_found_its_path_absent` |
| A delete that is purged while the primary's clock is an hour ahead is reclaimed an hour late, with no alarm (seed 241) | The tape's oldest delete lay in the future, so its age was zero | The leader lowers a tape's future times to the present, and a job of the future counts as old | `test_backward_clock_jump_does_not_postpone_the_reclaim_deadline`; every third seed of the checker |
| A PUT during a failover right after `cluster up` gets 507 `too-few-nodes` (once, in the test suite under load) | The refresh of the stale node list timed out after 2 s, and the stale refusal was returned once the catalog was back | The refresh waits for `catalog_wait_s`, like every other call | `test_put_is_accepted_as_soon_as_a_second_node_is_healthy[5]` in `tests/system` |

With that fix the worst of five pauses fell from 15.7 s to 4.3 s, and of five kills from 6.1 s to 4.2 s. The fix at first
left out a mount that had not begun, although a server that is paused in the middle of the load holds the cartridge too.
It now goes by the drive's reported activity. Avoiding the tape of every ordered mount failed the test of R6, which needs a
successor to write the tape that the paused server has not touched.

The benchmark's first load deleted files during their reads, which fails those reads by design (P3), and some catalog
trials counted one failed request. The cause was inferred, not traced: without those deletes, ten trials had none.

`test_p5_full_buffer_refuses_writes_and_then_drains` failed once under CPU load, and the guess was a race. The test was
wrong: it expected at least 12 files on three nodes that hold 9 replicas each, but placement is random. It got 11 in 3 of
48 runs on four shared cores, and in 2 of 150 fills of one cluster. Those two had 4, 9 and 9 replicas, so no two nodes had
room and the refusal was right. The test now requires two nodes at exactly their limit, which held in all 150 fills.

## Found by following the documentation

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| With an Ed25519 certificate the catalog never starts | SCRAM channel binding needs the hash function of the certificate's signature, and EdDSA has none | `channel_binding=disable`. The default, `prefer`, never required it, and the certificate is verified | `test_catalog_starts_and_fails_over_with_an_ed25519_certificate` in `tests/system` |
| Hosts on 127.93.0.x with one certificate each never form a catalog, and log only handshake timeouts | Their connections come from 127.0.0.1. With that address in the certificates they start, which fits etcd's check of a peer's source address | None. `docs/deployment.md` states the requirement | |

## Found by fuzzing and by the sanitizers

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A trace with `preload_capacity_bytes` 3e56 is undefined behaviour. Found after 220 s; the first 60 s found nothing | An unchecked conversion to `int64_t` | A range check | `Trace.ErrorNamesLineAndCause` |
| TSan reports a thread leak when a buffer node stops while a peer is down | `_exit` comes between the end of a probe and its join | Not a defect: `src/apps/tsan_options.cc` turns that report off | |
| TSan reports a race in `ASN1_STRING_cmp` between concurrent TLS handshakes | Both accesses are inside OpenSSL, whose atomics TSan cannot see | Taken as a false positive, and suppressed in the same file | |
| A released file stays on disk: 14 of 30 runs under TSan, six at a time on eight cores | A release flags the replicas that exist. In the three clusters inspected, the remaining one was an unflagged copy that a restarted node had made | A replica that is published for an archived file with no recall job or stage request is flagged too | `test_repair_copy_that_arrives_after_the_eviction_of_its_file_is_evicted` |
| `replay --verify-all` verifies no file from tape in a slow build | It skipped files that were not yet archived when the trace ended | It waits for them | `test_every_operation` under TSan |
| Requests fail with 500 while a program with other SQL functions starts, as in an upgrade. Found by accident, when a mutation test mixed two builds | A running statement loses the functions that the new program drops, and that internal error was not retried | It is retried | `test_requests_survive_the_replacement_of_the_functions` |

## Found by the soak

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| On tapes that are 80% live, all tape writes stop after 15 minutes, the buffer fills and every PUT gets 507 | Inferred from the code; see [soak.md](soak.md). Repacks were admitted against space that ingest mounts then filled, and by payload without framing. Several half-finished repacks then held no target, and ingest waited for them | Admission leaves out tapes with an ingest mount, counts framing, and keeps one tape of margin for concurrent repacks. No ingest mount starts in the tick that starts a repack | `DoesNotCountTheTapesOfIngestMountsAsRepackSpace`, `CountsFramingAsRepackSpace`, `StartsNoIngestMountOnTheSpaceOfNewRepacks` |

## Found by review, and with full pools

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `put -r` skips an older local file with other content. `get` keeps the content of another file (2 of 6 attempts) | Both compared size, Adler-32 and a time. Small files often share an Adler-32, and files of one commit share their time | The catalog stores each upload's CRC32C, and both commands compare it | `test_edit_with_the_same_adler32_is_not_skipped` |
| A pool with no scratch tape stalls permanently (seeds 408, 416, 420 and 604) | Four causes; see [scheduling-policy.md](scheduling-policy.md#more-stalls-under-faults) | There | `tests/catalog/test_full_pool.py` |
| A tape server takes 1.17 GB to archive 3 GB in files of 10 to 50 MB | A longer path doubled a pooled chunk. The pool then refused it, and never reached the chunks below. The paths in the benchmarks have one length | The pool tests the request, not the chunk. The same run takes 95 and 115 MB on the two servers | `ReusesChunksThatHaveGrown` |
| In a full pool, a file whose tape copies all have unreadable labels is lost with one buffer disk (reproduced in SQL) | Its last salvageable copy was detached as soon as it had one replica | It needs two | `test_last_salvageable_copy_stays_until_its_file_has_two_replicas` |
| A resumed `fta get` joins two versions of a file, if their prefixes share an Adler-32 (by reading) | The first request of a resume compared no ETag | It compares that of the partial file's id | `DownloadRestartsIfTheResumedPrefixIsAnotherFiles` |
| `fta status` takes 1 to 2 s after 100,000 process starts | It summed the counters of every incarnation | Each incarnation carries the sums of its predecessors | `test_counters_outlive_their_incarnation` |
| A removed buffer node is probed until the prober restarts (by reading) | Only an answer ended the probes | So does its removal | `ForgetsAnUnresponsiveNodeThatWasRemoved` |
| A short tape in a full pool waits for an operator | See [lost-tapes.md](lost-tapes.md) | There | `test_short_tape_keeps_its_intact_prefix_and_takes_its_own_lost_copies` |
| With a few pins on each node, an 80 MB and a 1 kB file of one tape wait with idle drives and free space | The policy compared a queue's mean file size with a figure that left out the files above the class limit, which the ledger admits | Nodes report that size range too, and the policy tests the smallest file. That minimum is recomputed after each read mount, or the tape would be mounted repeatedly for the rest. Repack uses the same rule. The simulated lab's day is unchanged, except with the 600 s deadline: one of five seeds at load 3 differs (campaign p99 108 to 112 s, 1% more mounts), as does the one run at load 5 | `test_small_recall_passes_a_file_that_does_not_fit`, `test_file_above_the_recall_share_is_recalled_beside_pins`, `MountsATapeOnlyIfItsSmallestQueuedFileFits` |
| With one drive and a PUT every 20 s, verification reads 438 MB of a 100 MB tape and does not finish | Each preempted pass restarted at position 0 | The catalog stores the position | `test_verification_finishes_although_it_is_preempted`, `test_verify_position_lasts_until_it_is_reset` |
| About 160 unmountable tapes whose files have no other usable copy keep the recalls of higher tape ids from being rerouted | Each tick took the first four due tapes in id order | It takes the least recently rerouted, and the leader shuffles a batch that its deadline can cut short | `ReroutesEveryUnusableTapeAlthoughNoQueueMoves` |
| In a checker run beside eleven other clusters, a buffer node froze as a whole for 11 minutes (seed 902, once) | **Not established.** `fta cluster pause` and `kill` signalled the ids of an earlier scan. With 32,768 ids under that load, one can have gone to a thread of the node. 573 repeats of the preceding fault did not reproduce a deadlock | Signals go through a pidfd, after a second look at the process's tag | `ReachesOnlyAProcessWithTheTag`, `IgnoresTheIdOfAThread` |
| A released file returns to disk after its tape was cut short: 2 of 25 runs under TSan | The detached copies made the tape mostly dead, which started an early repack before the truncation | A lost tape gets no early repack | `StartsNoEarlyRepackOfATapeThatAwaitsItsTruncation` |
| The AddressSanitizer build fails | A false warning of GCC 12 in `std::regex` | No regular expression | |
| An issuer with `base_path` in place of `base_directory` gets all of `/`. `set_directory_protected` with `"protected": true` removes the protection. A bulk delete with `"dry_run": true` deletes | Unknown JSON members were ignored, and the setters' booleans defaulted to false | The issuers file, the admin API, `/api/files/` and bulk delete reject unknown members. The setters require their boolean | `RejectsAnUnknownMemberInTheIssuersFile`, `test_unknown_member_or_missing_state_changes_nothing`, `test_bulk_delete_is_atomic_and_limited` |
| The control-plane benchmark misses transient wrong bytes | After an Adler-32 mismatch the client starts again at offset 0, and the sink overwrote the first attempt | The sink compares each part | `ReportsWrongBytesThatARetryWouldReplace` |
| An interrupted `fta audit --deep` still reads every disk and tape, and each repeat adds a scan | No handler noticed the closed connection, because none writes before its end | The gateway and the nodes poll the connection, and the scans check for cancellation after each block. The catalog's query still runs to its end | `test_interrupted_audit_is_cancelled_on_every_node` |
| A primary that is paused during a backup node's first base backup stops all commits indefinitely | `pg_basebackup` ran with no timeout on the thread that follows the primary | It runs in the background, and a change of primary kills it. Commits still wait for the first base backup, because its WAL alone restores nothing | `test_first_base_backup_moves_from_a_paused_primary_to_the_next` |
| A PUT is acknowledged with no backup node, if a member's host is named `fta-backup` | The member's slot has the backup nodes' prefix | `up` rejects that name, and two names with the same slot | `RejectsAmbiguousReplicationSlots` |
| `fta cluster status` and `up` of another version migrate the catalog, and so does a running backup node after a failover | Every client installed its own schema | Only a starting node does. A running one creates a missing schema, to record the halt | `test_only_a_starting_node_replaces_the_functions`, `test_running_node_halts_an_empty_catalog` |
| A starting node of another version blocks all writes for as long as any reader of `files` | `DROP SCHEMA` waited for its lock with no timeout, even after its client had left | `lock_timeout` of 1 s, and a retry | `test_replacement_of_the_functions_behind_a_reader_lets_writes_pass` |
| `up --wait` succeeds with a member or backup node down, and the next step of a rolling restart stops commits | It ignored the timeout of the standbys, and never checked the backup nodes | It waits for both, and on a timeout fails without stopping a node | `test_wait_fails_while_a_redundant_node_is_down` |
| No member starts after `max_worker_processes` is raised and lowered again | Each starts as a standby, and only `max_connections` was raised to the control file's value | All five recorded limits are | `test_catalog_starts_after_its_limits_are_lowered` |
| A maintenance task that always fails appears only in the leader's log | The error was logged and dropped | An alarm after five failures in a row | `test_maintenance_task_that_keeps_failing_raises_an_alarm` |
| A PUT gets `buffer-full` although two nodes have space: once in `test_writes_avoid_a_failing_disk`, 160 ms after the third node became ready | The gateway's list of nodes lacked that node, and only `too_few_nodes` refreshed the list | `buffer_full` does too, up to 32 nodes: beyond that, a list per refusal would exceed the catalog's budget of 100 lists a second (estimated, not measured). The first fix always reserved again, which doubled each refusal and could meet its own first reservation; now only a ready node that is new or did not answer causes that | `test_put_is_accepted_as_soon_as_a_second_node_with_space_is_healthy`, which fails without the fix |
| A PUT gets `too-few-nodes` for up to 0.2 s after `up` has restarted the second of two nodes (by reading) | The node counted as unreachable until its next probe | The second attempt waits for the probe | `test_put_waits_for_the_probe_of_a_restarted_node` |
| A large GET is proxied where the API promises 307 | The holder was missing from the gateway's list | A miss refreshes the list, as it did for reads | `test_get_is_redirected_to_a_node_that_has_just_joined` |
| `node ls` shows `drained` for a node with data, and the audit is complete without that node once it is down | Both trusted the last report, which is empty during a start. A draining node that was down never raised an alarm | A drained node also has no row in `replicas`. Any other node that is down raises the alarm | `test_draining_node_that_dies_during_its_restart_is_not_drained` |
| A member with a truncated table is promoted, and acknowledged rows are missing | WAL replay restores the length, with zeros | A [manifest of durable lengths](dependency-review.md#truncated-tables) | `test_catalog_table_lengths.py` |
| On machines of one core, a promotion takes 70 s (seed 1826) | Nine processes searched for the primary ten times a second each, and starved Patroni | [The interval grows with the outage](scale-out.md#nine-processes-and-slow-members) | `BacksOffWithTheOutageAndStartsAgainAfterASuccess` |
| A file within 33 bytes of a blank tape's space is deferred, and does not close its tape | The claim took the label for 100 bytes; it has 67 | `get_label_bytes` | `test_only_a_file_that_fits_a_blank_tape_closes_a_partly_written_one` |
| After a failed thread creation a gateway runs no more cleanups; after `bad_alloc` a catalog batch's other callers wait forever (by reading) | The request handler caught the exception, and the counters stayed raised | The cleanup thread starts with its queue, and the two catalog functions are `noexcept` | None |

## Found by repeating the system tests

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `test_primary_waits_for_a_clone_while_the_other_standby_is_down` does not see the clone start: 31 of 132 runs. The stall detector reads a WAL sender's LSN as `0/9` | glibc 2.36 moves `GLIBC_TUNABLES`, which was the first variable, so PostgreSQL had only its arguments' bytes for process titles. They contain the supervisor's pid: with four digits, a title ended in `sending backu` | A padding variable comes first | `test_process_title_of_a_wal_sender_contains_its_whole_lsn`, which fails without the fix |
| A member that cannot start is not rebuilt within 60 s of switchovers: 7 of 24 runs at a load average near 200, with up to 52 failed starts | Only a stall, or every tenth failed start, could discard the copy, and an election at that moment prevented it | From the second stall on, each failed start tries again. 4 of 40 runs still timed out, which was first attributed to the load alone; see the next row | `test_member_that_cannot_start_is_rebuilt_although_the_primary_keeps_changing` |
| The same, with up to 45 failed starts | The server can answer a query in the milliseconds before its replay fails. That reset the count of failed starts, and the next order then reset the stall count | Only a completed replay resets it. 68 of 68 runs passed, with at most 24 starts, at load averages up to about 110. Near 200 a start takes 2 to 3 s, which can still exceed the test's timeout | The same |

## The systemd units

The package was installed in a `systemd-nspawn` container, as one of three hosts on loopback. The timer restarted a killed
catalog member and tape server, a restart of the service rearmed a stopped timer, and a stop left no process. But a first
start that failed was never repeated, because the timer only reloads a running service. The service now restarts on
failure; with the secrets missing at the first start, it came up 30 s later.
