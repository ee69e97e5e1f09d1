# Replacing a replica in mid-upload

**Problem.** When the second replica's node died or froze, the client got 504 and sent the whole file again. With files
of 2 to 10 GB and hundreds of nodes, that happens all the time.

| Option | Why, or why not |
|---|---|
| Answer with one replica, and repair later | Breaks P1 |
| Keep the body in memory | 10 GB for each upload |
| Start a new upload with a new file id, from the local partial file | No change in the catalog, but twice the local space and a second local write |
| Stop reading the client, catch up, then rejoin the fan-out | The client stalls for the whole copy. If the gateway holds no replica, it cannot know which bytes the surviving peer still has in memory |
| Finish with one replica, then copy it | Simple, but the client waits for a full copy even if the node failed at the first byte |
| **Follow the survivor's file from another thread** | Chosen. It reads only the full blocks that have reached the file, and the rest from the complete replica, so it works the same for a local and a remote survivor. Hot files use the same reader |

The wait after the last byte is the part of the file that the copy has not caught up with. A failure near the end of
10 GB on a link of 130 MB/s would still outlast a client's timeout of 60 s.

## The catalog

The restart or expiry of a node used to abort every upload with a replica on it. A gateway with an idle client notices
nothing before that, so three of the new tests still got 504 with the gateway's part alone. Not aborting at all is unsafe:
a node can sync its replica, return with an old disk, reconcile, and the commit would then record a replica that does
not exist. So the replica is *revoked*, and a commit with a revoked replica is fenced.

Removing the replica from the row, in place of listing it as revoked, was rejected: a delayed duplicate of the call that
added it would add it again. A delayed call that never took effect is refused because replica ids ascend.

A node that fails between its sync and the commit still costs the upload if it restarts or expires within that
interval. The interval is milliseconds, except during a catalog failover.
