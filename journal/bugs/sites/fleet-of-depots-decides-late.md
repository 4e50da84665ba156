# A fleet of depots decided after the interval had started

Case `fleet_of_depots_decides_late`, found on real processes by an independent tester (a model). 245 of 300 depots with 90 vehicles had no setpoint, for up to 76 s.

- **Cause:** Plans below 100 jobs counted as fast, and took 0.35 s each on the shared event loop.
- **Fix:** [No setpoint waits for the optimizer](../../site-optimizer.md).
- **Cost:** See that entry.
- **Test:** `tests/site/test_solver_faults.py::test_jobs_finish_within_the_limits_without_a_solver`.
