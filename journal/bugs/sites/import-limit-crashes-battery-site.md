# An import limit crashed a battery's daemon at every start

Case `import_limit_crashes_battery_site`, found on real processes by an independent tester (a model). A bank below `min_kwh` got limits of 0 and 20 kW. The daemon exited at each start, and the bank kept charging at 1,000 kW.

- **Cause:** The final energy was exactly what the limits could reach, which HiGHS reported as infeasible. Any planner error ended the daemon.
- **Fix:** The final energy leaves 0.1% of slack. After a planner error the site [continues its last plan within the limits](../../site-optimizer.md).
- **Cost:** None measured.
- **Test:** `tests/site/test_solver_faults.py::test_bank_below_its_minimum_has_an_optimum_under_tight_limits` and `tests/site/test_solver_faults.py::test_bank_continues_its_plan_and_follows_a_limit_without_a_solver`.
