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
The command must also work without the catalog. It then uses the machine's Unix time in milliseconds, and each new generation is at least the catalog's time.

It waits up to 1 s for the catalog. Only without an answer do clocks matter: one that is behind can make a second `replace-disk` necessary, and an unused
replacement outranks a later one elsewhere for as long as its machine's clock was ahead. The tests are
`test_replace_disk_from_before_a_move_does_not_admit_the_former_machine` and the two that follow it.
