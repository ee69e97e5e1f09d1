# X182: a resumed tape server kept writing to a replaced disk

**Finder.** An independent black-box test of the operator's tools, run by a model.

**Symptom.** A library's machine froze, and `replace-disk` gave the library a disk on another one. The former tape server then
resumed and got write mounts. 18 of 70 files were evicted although the accepted disk had no copy of them.

**Cause.** A disk was checked only at the start of a process. `register_disk` fenced nobody, so `revive_node` revived the former server.

**Fix.** The transaction that starts a disk's [generation](bug-x181-moved-library-served-twice.md) revokes the incarnations of
all nodes that use the disk, with their mounts and uploads. `register_node` checks the generation, which covers a process that
pauses between its admission and its registration. Four reports about cartridges had no fence, so a resumed scan of the
previous disk could declare the new one's tapes lost; they now name their incarnation.

**Cost.** Each of those reports locks its node's row. A fenced process exits, and waits under the alarm after its next start.

**Tests.** `test_paused_tape_server_does_not_resume_on_a_replaced_disk` in `tests/system/test_superseded_disks.py`, and
`tests/catalog/test_disk_generations.py`.
