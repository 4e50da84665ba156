# Each binding limit takes a bank a little further below `min_kwh` (open)

Found by an independent tester (a model) as `limits_drain_bank`. A 400 kWh bank discharged about 2.3 MW while `export_kw` 0 was set and lifted 12 times.
In the tester's two runs its setpoints ended at 56.2 and 56.4 kWh, with `min_kwh` 60. Its account said 60.00, with a low error of 0.

- **Cause.** `Accounts.record_application` settles until `int(now)`, so the new power is credited for the fraction of a second in which the old one ran.
  A limit applies at once, but its lifting starts at a whole second, so the errors do not cancel. They accumulate until `stored_kwh` is reported.
- **Fix.** None was attempted. Only considered: add that fraction's difference in energy to `stored_errors_kwh`.
- **Test.** `tests/site/test_subsecond_accounts.py::test_repeated_limits_keep_a_bank_above_min_kwh`, a strict expected failure. Its control with calls at whole seconds passes.
