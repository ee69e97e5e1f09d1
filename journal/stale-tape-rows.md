# A stale page of `tapes`

Damage seeds 5323 and 5339 halted the cluster, and again after `clear-halt`. The primary sends such a page to its standbys with
the first hint bit that it sets, so no intact member is left, and each library scan finds a cartridge ahead of its row.

| Option | Outcome |
|---|---|
| Never halt for a cartridge, and rely on the nodes' positions | Rejected: the cartridge is the only witness of an older catalog once the nodes' state is lost |
| Take the segments as the second record | Rejected: they have no generation, and a reused tape can have a segment at the same position. The last file can also be deleted |
| Copy the whole row to a second table | Not built: it doubles the updates of each purge batch. It would also restore a page that has lost only deletes |
| Copy the generation and the end of data, by a trigger (chosen) | One more narrow update for each recorded batch, reclaim and truncation. Its cost was not measured |

The totals are recounted from the segments, which one fault leaves intact. Dead bytes and their age cannot be recounted, so the
tape is repacked, which needs no further rule. The other rows of the page are recounted too, because they can lack deletes.

A first version spared every disputed tape the halt. That weakens R7 for a row that merely disagrees with its segments, so only
positive evidence counts: a second record that is ahead, or a commit that `pg_xact` has lost.
