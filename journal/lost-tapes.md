# Repairing a tape that has lost its end

A short tape was repacked like any other: its lost copies and its intact prefix were rewritten elsewhere, and it was
relabelled. That repack had no admission. In a full pool the tape that is cut short is often the one with the last free
space, so the prefix fitted nowhere, and repair and repack waited for `fta tape add`. Two of nine checker seeds with full
pools ended there. It was first documented as a limit, and the checker was allowed to add the tape. An independent review
rejected that: a shorter tape has lost no capacity, so no operator should be needed, and the checker's condition also
matched other stalls. The allowance is gone.

| Option | Verdict, by reading unless it was built |
|---|---|
| Hold back a second spare tape | Two short tapes defeat it, and it doubled the mounts of `churn` |
| Move the prefix through the buffer, and relabel | Destroys healthy copies before they are replaced, and needs a tape's worth of buffer |
| Repack as before, and truncate only if that stalls | Too late: the prefix has by then taken the space of a running repack, and its queued jobs must be cancelled |
| Lower the end of data within the generation | The cartridge memory is then ahead of the catalog, which halts the cluster (R7). Lowering the memory first does not help, because an old disk brings the longer one back |
| Never repack for a loss; detach the lost copies, and truncate in a new generation | Built. A repair reads and writes only what was lost |

The first guess was that the catalog does not know the last trailer of the prefix. It knows that of the last live segment,
and what follows that one is dead.

**Generations.** A truncation takes the next generation, so the existing fences cover it: records, loss reports and the
comparison with the cartridge memory. The label cannot be rewritten without losing the tape, so the catalog lists the ends
of the truncations, from which the label's generation follows.

**Old disks.** The rewrites are the same files, so the repaired tape can have the old length and the old last trailer, in
another order. Only the memory's generation tells an old disk from it. A memory that lags by some truncations is trusted up
to the lowest of their ends. `test_only_tape_of_a_pool_is_repaired_in_place_and_again_after_an_old_disk` covers this.

**What the first version missed.** An independent review and the checker found three more defects within minutes:

| Defect | Fix |
|---|---|
| The rewrites can take the spare before the tape is truncated. The reserve is then divided between two tapes, and a later repack's last file fits on neither | A pool with no scratch tape merges its shortest partly written tape into the others |
| Seed 452 lost 11 of 12 tapes. A repack was admitted beside the rewrites by bytes alone, and four unused tape ends (1.18 MB) left it one file short | Admission charges each target tape the pool's largest file, unless one tape can take everything |
| An old disk with a blank cartridge memory passed for the truncated tape | A blank memory is trusted only up to the first truncation |

The charge alone would be a new stall, where three partly written tapes have enough space but not certainly. So an idle pool
still starts its smallest repack that fits by bytes. Letting the rewrites yield to a repack was rejected: their replicas would
hold the buffer space that the repack needs. In the simulator, `churn` and `mixed_capacities` are unchanged on four seeds, and
`nearly_full` with 420 tapes needs 885 to 922 mounts, against 914 to 934.

**Unreadable labels.** The final check on 0719083 then failed on an older defect (seeds 1024 and 1104). A drive corrupted
the labels of a full pool's reused tapes. Such copies were detached only once on disk, and the first ones filled the buffer's
repack space while they waited for a tape, so the last were never recalled. Evicting the waiting replicas would leave the same
single copy as detaching at once, and emptying one tape at a time needs a tape's worth of buffer. So a pool with no space
left detaches a copy whose file has a healthy one. The cost is the chance to salvage it if that other copy is bad too.

**Costs.** The prefix is no longer replaced, so the tape is verified after a truncation. Its dead bytes become an upper
bound, because the catalog does not record where dead files lie. With real drives, an operator would retire a cartridge that
lost data, by `fta tape repack` and `fta tape disable`.
