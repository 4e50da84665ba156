# A slow confirmation took a bank below `min_kwh`

Case `slow_confirmation_drains_battery`, found on real processes by an independent tester (a model). A command that applied at once and confirmed 30 s later left 55.6 kWh, with `min_kwh` 60.

- **Cause:** A successful call was credited the old power for its whole duration, and its errors were discarded. The next revisions sold that energy again.
- **Fix:** [Every call's errors count](../../site-unknown-outcomes.md#calls-that-take-time), and a revision keeps a bank's power for the expected duration of its call.
- **Wrong guess:** That this error was too small to count. The test's calls took no time.
- **Cost:** A bank's revisions take effect at least 1 s later. A call that is longer than expected costs range until `stored_kwh` is reported.
- **Test:** `tests/site/test_unknown_outcomes.py::test_bounds_and_credit_hold_for_every_duration_of_a_call` and `test_bank_loses_no_range_to_calls_of_the_expected_duration`.
