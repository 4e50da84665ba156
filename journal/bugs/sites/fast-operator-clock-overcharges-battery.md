# Correct measurements overcharged a battery under a fast operator clock

Case `connectors4/fast_operator_clock_overcharges_battery`, found on real processes by an independent tester (a model). With the operator 4 minutes ahead, the setpoints took a 100 kWh bank to 162 kWh. 0.3.0 ended at 92 kWh.

- **Cause:** A measurement was dated at the operator's time. Since [setpoints stay until they have ended by both clocks](fast-operator-clock-stops-load.md), those between the two times still ran, and their energy was omitted. `record_progress` had the same mistake.
- **First attempt:** A measurement could be of either time, and the site took the energy nearest to its own account. That left real deviations uncorrected.
- **Fix:** [The operator's clock no longer sets the site's time](fast-operator-clock-stops-load.md).
- **Test:** `tests/site/test_daemon_faults.py::test_measurement_is_dated_by_the_site_clock`.
