# Telling an unmounted disk from an empty one

## Problem

On 0d23ab8 every start created missing directories, and the library scan and the buffer inventory then reported all
their copies lost. With both libraries moved away, a new file was archived into the fresh directories and evicted, and
was `LOST` once the real ones hid it. With one away, its files were rewritten onto the mount point, and again when the
disk returned. A running tape server did the same at its next scan or load, and a buffer node's scrubber reported every
replica lost. `tests/system/test_disk_identity.py` has each case.

## Where the second record is

A file on the disk says whose it is. Something off the disk must say that there should be one.

| Option | Outcome |
|---|---|
| Only the owner's name on the disk | After a replacement, the previous disk passes as an old one, and everything written since is reported lost. Disks need an id |
| The id in the cluster directory | Needs no catalog, but is unmounted together with the disks in the default layout |
| The id in the catalog | Chosen. One case remains: with the directories of all machines absent, the members create a new catalog with the same cluster id, which answered 404 for existing files |
| Also a marker in the secrets directory | Chosen for that case. It is the only state of an inventory outside the cluster directories |

A local cluster whose whole directory is absent has no state anywhere, and cannot be told from a first start.

## How a replacement reaches the catalog

| Option | Outcome |
|---|---|
| The command writes to the catalog | Fails with the cluster down, and `up` itself fails without two buffer disks |
| The catalog accepts any id that it has not seen | An identity created on a bare mount point by mistake would be accepted at a later unmount |
| It accepts a newer creation time | Safety would depend on a clock |
| The command leaves the id in the cluster directory, and the node registers it with a compare-and-set | Chosen |

## Buffer nodes need the command too

R8 permits treating a directory as empty when that can lose nothing, and a buffer node whose replicas all have other
copies seemed to qualify. It does not: the risk is in the data written afterwards. Two such nodes acknowledge a write on
two mount points, and both replicas disappear when the disks are mounted. A backup node on a mount point likewise
confirms commits that a restore would not find.

## A disk that disappears under a running process

Checking the identity before each loss report, create and unlink leaves a window after each check, at every call site.
Instead the process makes the disk its working directory and uses relative paths, so the kernel resolves them on that
disk whatever happens to the path. That costs nothing on the data path, and `src/buffer` and `src/tape` did not change.
A monitor then only has to end the process's service, which it does by executing the program again: an exit would need
a supervisor, which a local cluster lacks.

A waiting process does not join the cluster. "Down" is a state that the scheduler, the repair and the audit already
handle; a live node without a disk would have been a new one for each.

## Adopting directories of 0d23ab8

Adopting whatever is at the path would repeat the fault once, at the upgrade. Requiring some tape file is too weak,
because 0d23ab8 may have left some on the mount point. A library is adopted only if it has every recorded byte, which
is when adoption can lose nothing. An unused library passes that test with any directory, so foreign tapes refuse it too.
