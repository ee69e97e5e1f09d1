# X47: a pool in two libraries overwrote tapes in their grace period

**Found by** independent black-box tests, run by a model.

**Symptom.** One library had only tapes in their grace period, and the other blank ones. A burst of uploads overwrote
the former.

**Cause.** `list_write_tapes` only ranked such tapes last. The assignment gives each library a write mount, and skips
libraries with no idle drive, so it reached them.

**Fix.** They are left out of the list while another suitable tape is in it, or is only being unloaded or erased, or is
in a library that lost its drives less than 10 minutes ago. Cost: writes use fewer drives in such a pool, and wait out a
short outage.

**Test.** `WritesUseBlankTapesOfAnotherLibrary` and `WritesWaitOnlyForAShortLibraryOutage` in
`src/scheduler/grace_period_test.cc`.

**Another case,** found by an independent review that a model ran on a real cluster: a tape with a write mount did not
count as an alternative. A burst of 6 MB started further mounts, which overwrote two tapes in their grace period while the
first had 1 GB free. A further mount now takes such a tape only if one mount cannot write the queue within the same 10
minutes, or the buffer is over half full. Test: `FurtherWriteMountEndsItOnlyForALongQueue`.
