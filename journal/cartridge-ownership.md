# Who holds a cartridge, and when its content is trusted

**Problem.** A drive keeps the cartridge's lock after its mount, to save the next load. A server that is cut off from
the catalog, or whose drive was set down, could keep it for ever. But a server cannot tell its own partition from a
catalog outage, and an outage must not cost the mounts.

| Option | Why not |
|---|---|
| Unload after a time without the catalog | Any limit is too short for some outage and too long for a partition |
| Let the scheduler order the unload | The order does not reach a server that is cut off |
| Break the lock | A paused holder wakes up and overwrites |

**Choice.** A drive that waits for a cartridge requests it through the library, with a shared lock on the memory file.
Only a drive with a mount order waits, so a request proves that the catalog works. An idle holder unloads; a busy one
does so only while its own catalog calls fail. Safety still rests on the exclusive lock and `BeginMount` alone.

**Problem.** A wrong label loses every copy on a tape, and wrong data damages a copy. A drive that garbles reads would
do that to each tape that it touches.

**Choice.** A short file or a well-formed label of another generation cannot come from a garbled read, and is reported
at once. A label or last trailer with a bad CRC needs a second drive to agree. Wrong data in a segment counts only if the
drive then reads the label correctly, which costs a locate on the error path only.

**Old disks.** The length of a short tape is not its intact length: an old image can end in an unrecorded tail that was
later overwritten. The cartridge memory's end of data bounds the intact prefix. For the same reason a read mount checks
the last trailer when the memory lags the catalog, and otherwise saves that locate.
