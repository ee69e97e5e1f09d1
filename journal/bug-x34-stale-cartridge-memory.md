# X34: a resumed tape server overwrote its successor's cartridge memory

**Found by** independent black-box tests, run by a model.

**Symptom.** A server was paused with a tape loaded whose file was then lost. After the tape had been reused, the
server's unload stored the old generation, and intact files became `LOST`.

**Cause.** The lock is on the tape file, so it excludes nobody once that file is replaced. The memory file was still
shared.

**Fix.** A drive writes the memory file only while its tape file is the library's. The check precedes the write by one
system call; a pause of exactly that instant would still cause a false loss report, which the repair undoes.

**Test.** `FormerHolderKeepsTheMemoryOfItsSuccessor` in `src/tape/removed_cartridge_test.cc`.
