# Adopting a fast operator clock left a gap in the setpoints

Case `connectors4/fast_operator_clock_skips_setpoints`, found on real processes by an independent tester (a model). A gap of 92 s made an admitted job miss 10 kWh. 0.3.0 has the bug too.

- **Cause:** The first revision after the adoption starts at the operator's time. If that is after `decided_until`, nothing decides the time between them.
- **Rejected, not implemented:** Starting the revision at `decided_until`. If the site's clock is the wrong one, that time has passed, and a job would be credited with energy that it never got. The gap is at least reported as missed energy.
- **Fix:** [The operator's clock no longer sets the site's time](fast-operator-clock-stops-load.md).
- **Test:** `tests/site/test_daemon_faults.py::test_adoption_of_a_fast_operator_clock_leaves_no_setpoint_gap`.
