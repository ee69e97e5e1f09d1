# Jobs and replica states are derived, not tracked

**Problem.** Recall, repack, a lost replica, a damaged segment, a missing tape and a dead node each change what a file
needs. As separate state machines they have to be correct in every pair: a delete during a repack of a file whose other
copy is damaged, and so on.

**Choice.** One function, `reconcile_file`, reads the file's rows under its lock and creates or removes jobs. Every
event only changes a fact and calls it. Two consequences came free: twin tapes that are repacked together share one
read, and a user's recall of a file under repack serves the repack too.

**The node's ledger** must know which bytes are evictable. Counting them in the catalog needs a counter row for each
node, which every writer would update. Sending state changes to nodes needs ordering. Instead a change leaves a notice
that holds only the replica's id, and the node's poll returns the state at that moment. Order and duplicates then do
not matter, and a notice without a replica row is the durable unlink order.

**Who publishes a recall.** If the tape server did, the buffer node could not tell a replica whose publish is still on
its way from an orphan without another registration. The buffer node publishes, so that race is local to one process.

**R7 without tombstones.** A node that returns with an old disk holds replicas of files that were purged long ago, and
needs a positive answer for them. A tombstone for each file would grow for ever. File ids start with the gateway's
incarnation, so one row for each incarnation, with the highest id registered, separates "deleted" from "never known".

**Model.** The first Promela model had no tape generation, and removing the fence from the record step broke nothing in
it: the stale writer still holds the cartridge, so its data is really there. The fence matters only when the tape is
reclaimed in between, and the model finds that once it has labels with generations. Removing the "no mount" condition of
reclaim was dropped from the variants, because the record's check of the end of data covers the same case.
