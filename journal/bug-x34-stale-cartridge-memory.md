# X34: a resumed tape server overwrote its successor's cartridge memory

**Found by** independent black-box tests, run by a model.

**Symptom.** A server was paused with a tape loaded whose file was then lost. After the tape had been reused, the
server's unload stored the old generation, and intact files became `LOST`.

**Cause.** The lock is on the tape file, so it excludes nobody once that file is replaced. The memory file was still
shared.

**Fix.** A drive writes the memory file only while its tape file is the library's. A pause between that check and the
write still let a stale write through, so the drive holds a byte lock on the memory file across both, and a load waits
until no other drive has it. Cost: two system calls for each write of the memory, and a server that is paused at exactly
that point keeps the tape, as it keeps any tape whose file is in place.

**Test.** `FormerHolderKeepsTheMemoryOfItsSuccessor` and `LoadWaitsForTheMemoryWriteOfAFormerHolder` in
`src/tape/removed_cartridge_test.cc`.
