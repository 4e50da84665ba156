# A failure after exit code 199 did not idle a bank

Case `failure_after_199_keeps_battery_running`, found on real processes by an independent tester (a model). A decision counted on a charge that 199 had left unapplied, and the bank fell to 72.6 kWh with `min_kwh` 80. In `flaky_command_skips_battery_idle`, alternating outcomes used up the two catch-up revisions, so the bank neither stopped nor resumed.

- **Cause:** A bank's bounds depended on a revision after each outcome. Only the first failure requested one, and it could be skipped or wait for a fleet's other sites.
- **Fix:** [Each call's setpoints are restricted](../../site-unknown-outcomes.md#calls-that-take-time) when it starts, without the planner. A failure resets the count of catch-up revisions.
- **Cost:** A bank can run below its plan until the revision after the next success.
- **Test:** `tests/site/test_unknown_outcomes.py::test_bounds_and_credit_hold_for_every_duration_of_a_call` and `test_bank_is_idle_from_the_first_retry_after_an_unknown_outcome`, and `tests/site/test_bank_bounds.py`.
