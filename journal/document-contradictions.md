# Contradictions between the documents of 36844ca

A model that listed the promises of 36844ca found 16 pairs of statements that contradict each other. Where the code broke the
stronger one, the code changed. The others were imprecise, and the behaviour is intended.

| | Subject | Resolution |
|---|---|---|
| 1, 15 | Damage to `pg_xact` discards rows everywhere; wrong names outlast a pass | Code: the page guard (X1, X2) |
| 2, 3 | A damaged page gives 404, or lets a repeat store its file again | Code: the page guard (X1, X3). The remaining text names its two cases: a trusted damaged copy, and a sole member damaged while stopped |
| 4 | 507 before or during the body | Imprecise. A chunked body has no size to reserve, and P5 forbids only a loss after acceptance |
| 5 | Unreplicated calls | Imprecise. Only the scheduler leader makes them, and no client or node acts on one before a replicated commit |
| 6 | `queue cancel` revokes pins | Imprecise. The scheduler never does |
| 7 | Directories in a list for `stage` | Imprecise. Only arguments are expanded |
| 8 | Requests without a token | The API page omitted the status page's static files |
| 9 | Floors and large files | Imprecise. Without the exception such a file could never be stored or recalled. Pins no longer take the ingest floor (X64) |
| 10 | A disabled retired tape keeps its data | Imprecise. A broken cartridge cannot be erased, and its space leaves the archive. An enabled one is erased (X48) |
| 11 | The only backup node starts on a new disk | Imprecise. A base backup counts only while a node's disk has it |
| 12 | The limit of a file's size | Imprecise. It is `tape_capacity_bytes`, whatever tapes were added |
| 13 | When `up` returns | The help text omitted the inventory's case |
| 14 | Five members have "no stall" | Imprecise. They keep committing; the slowest request took 0.55 s |
| 16 | An intact standby is cloned | The checker's page misstated the rule, which clones any standby after its second stall |
