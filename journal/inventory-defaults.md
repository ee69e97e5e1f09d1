# Defaults of an inventory

## Ports and pools

Deleting a buffer node gave its port to the next node, and deleting a library changed the pools of the later ones.

| Option | Result |
|---|---|
| Derive them from the role or the name | Changes the ports of every existing inventory |
| Keep the values of the host's previous `ftad.json` | A new or reinstalled host has none, and would disagree with the others |
| Refuse the edit, and print the keys that keep the previous values | Chosen. The result stays a function of the file alone |

No function of the file can do it unaided: the file after a removal is itself a valid inventory, with other ports. The
example inventory now states its ports and pools, so a cluster that starts from it never meets the refusal.

## Backup nodes

The two default nodes were asynchronous at first. Synchronous ones would have stopped the first upgraded machine's
requests until the machines with backup nodes had been upgraded too, and had each copied the catalog. They became
synchronous once [nothing waited before a first base backup](catalog-backup.md).
