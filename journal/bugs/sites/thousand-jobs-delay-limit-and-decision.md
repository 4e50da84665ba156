# With 1,000 vehicles, a limit and the next decision were late

Case `thousand_jobs_delay_limit_and_decision`, found on real processes by an independent tester (a model). The limit took 12 to 25 s, and 2 to 19 s had no setpoint.

- **Cause:** Both waited for a linear program without a timeout.
- **Fix:** [No setpoint waits for the optimizer](../../site-optimizer.md).
- **Only considered:** A timeout alone would discard the plan of every large site.
- **Cost:** See that entry.
- **Test:** `tests/site/test_solver_faults.py::test_jobs_finish_within_the_limits_without_a_solver`.
