# A full disk ended the site daemon

`sites/full_disk_ends_daemon`, found by an independent tester (a model). One decision could not be saved, and the daemon exited.

- **Cause.** The OSError of saving the state, a manifest or the output ended the decision loop.
- **Fix.** These failures are logged, and the next save repeats them. An older state is safe, since stored shifts are confirmed and marked ones adopted. An API request that cannot be saved still fails.
- **Cost and limits.** None.
- **Test.** `tests/site/test_daemon_faults.py::test_interval_is_applied_after_the_disk_was_full`
