# X17: one stray replica file halts the cluster

**Found by.** The project's own documents listed it as a limit.

**How it showed.** All nodes exited when a buffer node started with a file whose name had an id that the catalog never
issued.

**Cause.** Only the name was examined.

**Fix.** If the footer does not have this cluster's id and the ids of the name, the file moves to `foreign/`, under an
alarm. A first version left it in place, where its ids could be issued later. A valid replica of this cluster still
halts it, on purpose: it proves that the catalog has lost commits, and can be the only proof, because `node.json` lags
or can be lost. Going on would issue its ids again, and erase the tails that hold the lost files (R3, R7).

**Test.** `tests/system/test_foreign_media.py`.
