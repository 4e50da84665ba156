# A late revision discharged an empty battery bank

`sites/battery_revision_exceeds_capacity`, found by an independent tester (a model). An input 8 s before the end of an interval led to setpoints that ended at -77 kWh.

- **Cause.** The planner gave a bank a whole first interval, and the revision also committed the second.
- **Fix.** The first interval has its remaining duration (`BatteryBank.elapsed_share`).
- **Cost and limits.** None.
- **Test.** `tests/site/test_accounts.py::test_late_revision_keeps_a_bank_within_its_capacity`
