# A bank with a lowered capacity was discharged when empty

Case `lowered_capacity_discharges_empty_bank`, found on real processes by an independent tester (a model). A bank with 90 kWh got `capacity_kwh = 5`, and discharged 5 kWh in each of two intervals.

- **Cause:** Each plan began with the energy clipped to the capacity, but the state kept the excess, so the bank read full until that was used up.
- **Fix:** Each plan removes from the state the excess, or deficit, that exists both at present and at the plan's start.
- **Regression of the first fix:** It clipped at the plan's start alone, which is in the future for a decision. The next revision read that as present energy, and discharged 2 kWh from a bank that was reported empty. Another independent tester (a model) found it (`late_measurement_discharges_empty_bank`).
- **Cost and limits:** None.
- **Test:** `tests/site/test_accounts.py::test_bank_with_a_lowered_capacity_discharges_at_most_that` and `test_decision_adds_no_energy_to_a_bank_that_was_just_reported_empty`.
