# Repeated single runs credited intervals that they dropped

`repeated_once_credits_dropped_interval`, found by an independent tester (a model), and reproduced from its name. Each `site run --once` decided one interval further ahead, and the earlier ones left `setpoints.json` before they had run.

- **Cause.** The next interval was counted from the last decision.
- **Fix.** `--once` decides the next interval by the clock, again if necessary. It also waits for a slow command. The tests in `test_daemon.py` relied on the fault, and now advance their clock.
- **Cost and limits.** None.
- **Test.** `tests/site/test_daemon_faults.py::test_repeated_single_run_decides_the_same_interval`
