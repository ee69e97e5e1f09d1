# X181: the former machine of a moved library served it too

**Finder.** An independent black-box test of the operator's tools, run by a model.

**Symptom.** Both libraries moved to new machines by a copy of their directories. The former machines later booted with their
outdated inventory, and their tape servers joined beside the current ones. Two directories took writes under one set of tape
names, and 14 of 60 files ended as `LOST`. A former buffer or backup node likewise displaced the current one.

**Cause.** A copy keeps its `disk_id`, which was all that admission compared.

**Fix.** The catalog records the machine that serves each disk, and a generation that increases when the machine or the
`disk_id` changes. The directory records the generation of its last start. With a lower one than the catalog's, it is refused on
every machine but the recorded one, where an interrupted first start can thus be repeated. A copy of the current directory has the current
generation, so it takes over, which [fences the previous processes](bug-x182-replaced-disk-stays-in-use.md). The rule does not depend on
liveness, so it holds while the current machine is down. An earlier version on the former machine is refused too.

The first version of the fix admitted any directory whose address or cluster directory had changed, so a superseded one took over after
such an edit. An independent test of that fix removed the exception.

**Cost.** Two columns of `disks` and one small file in each directory. A superseded directory needs `replace-disk` to serve again.
So does a copy from before the last move or the upgrade on another machine than the recorded one, because it looks like a former machine's.

**Tests.** `tests/system/test_superseded_disks.py`, `tests/catalog/test_disk_generations.py`.

**Follow-up.** An independent test of the fix, run by a model, found that a `replace-disk` beside a running server stayed pending, and exempted
the former machine from the check of the generation after a later move. Files archived since the move became `LOST`. A replacement that was
never started had the same effect.

Now nothing is exempt. `replace-disk` gives the directory the catalog's current generation, so a later move supersedes it like any other.

A first version used the machine's clock if the catalog did not answer. An unused replacement then outranked a later one elsewhere for as long as
that clock was ahead, against R5. Without clocks, nothing distinguishes such a command before a move from one after it. So a `replace-disk`
without the catalog now leaves the directory's generation as it is, which suffices on the recorded machine. On another one the directory is refused
under an alarm, and the command must be repeated once the catalog is up. It reads the primary's database, so that it works during a halt.

The tests are `test_replace_disk_from_before_a_move_does_not_admit_the_former_machine` and the three that follow it. One of them replaces
a test that expected a superseded directory to be accepted while the catalog was down.

Another independent test found that an unused replacement, although superseded, kept its machine from accepting the current directory when that was copied back.
The pending replacement now has its generation, and a directory of a later one ends it. If the catalog was down at the command, the alarm asks for another `replace-disk`.

**Still open.** That refusal of the current directory, after a command without the catalog. Expected failure:
`test_directory_moves_back_after_an_unused_replacement_without_the_catalog`.
