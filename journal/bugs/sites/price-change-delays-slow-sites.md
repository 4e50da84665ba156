# New prices delayed the decisions of slow sites

Case `price_change_delays_slow_sites`, found on real processes by an independent tester (a model). 18 of 25 depots with minimum powers had no setpoint, for up to 78 s.

- **Cause:** Decisions waited behind every revision in one solver thread.
- **Fix:** [No setpoint waits for the optimizer](../../site-optimizer.md).
- **Cost:** See that entry.
- **Test:** `tests/site/test_solver_faults.py::test_late_optimum_revises_the_setpoints`.
