# X139: the scheduler crashes beside a library without drives

**Found by.** The regression test of X126, which failed in 9 of 15 runs.

**How it showed.** After `node remove` of a library's last tape server, the next write to its pool ended the leader with
`std::out_of_range`. It happened only if that library had registered before the pool's other one.

**Cause.** The search for an idle drive added each of the pool's libraries to a map, in id order. The selection of unloads then
looked all of them up among the libraries that have drives.

**Fix.** It uses `count_usable_drives`, which gives zero. The other such lookups are for libraries with drives.

**Test.** `WritesToAPoolThatHasALibraryWithoutDrives` in `src/scheduler/policy_test.cc`.
