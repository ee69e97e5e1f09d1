# X21: the default mount takes one second

**Found by.** The project's own comparison of its documentation with its requirements.

**How it showed.** A simulated mount must take several seconds, and `mount_s` defaulted to 1 s.

**Cause.** The default itself.

**Fix.** It is 3 s. The demo, the local benchmarks and the scheduler's tests state 1 s. Cost: 2 s for each mount with default
settings.

**Test.** `DefaultMountTakesSeveralSeconds` in `src/common/settings_test.cc`.
