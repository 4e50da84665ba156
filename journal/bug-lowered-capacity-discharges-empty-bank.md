# A bank with a lowered capacity was discharged when empty

Case `lowered_capacity_discharges_empty_bank`, found on real processes by an independent tester (a model). A bank with 90 kWh got `capacity_kwh = 5`, and discharged 5 kWh in each of two intervals.

- **Cause:** Each plan began with the energy clipped to the capacity, but the state kept the excess, so the bank read full until that was used up.
- **Fix:** A plan's setpoints also replace the state's energy by the one that the plan began with. That ends a deficit too.
- **Cost and limits:** None.
- **Test:** `tests/site/test_accounts.py::test_bank_with_a_lowered_capacity_discharges_at_most_that`.
