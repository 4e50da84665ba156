# Correct measurements overcharged a battery under a fast operator clock

Case `connectors4/fast_operator_clock_overcharges_battery`, found on real processes by an independent tester (a model). With the operator 4 minutes ahead, the setpoints took a 100 kWh bank to 162 kWh. 0.3.0 ended at 92 kWh.

- **Cause:** A measurement was dated at the operator's time. Since [setpoints stay until they have ended by both clocks](bug-fast-operator-clock-stops-load.md), those between the two times still ran, and their energy was omitted. `record_progress` had the same mistake.
- **Fix:** A measurement of a bank or a job may be of either time. The site takes the energy between both interpretations that is nearest to its own account.
- **Rejected:** Dating it at the site's time counts that energy twice if the site's clock is the wrong one.
- **Cost:** While the clocks differ, a real deviation of up to the lead times the power can stay uncorrected, until a measurement after the load has stopped.
- **Test:** `tests/site/test_daemon_faults.py::test_measurement_may_be_of_either_clock`.
