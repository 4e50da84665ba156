# Each binding limit takes a bank a little further below `min_kwh`

Found by an independent tester (a model) as `limits_drain_bank`. A 400 kWh bank discharged about 2.3 MW while `export_kw` 0 was set and lifted 12 times.
In the tester's two runs its setpoints ended at 56.2 and 56.4 kWh, with `min_kwh` 60. Its account said 60.00, with a low error of 0.

- **Cause.** `Accounts.record_application` settles until `int(now)`, so the new power is credited for the fraction of a second in which the old one ran.
  A limit applies at once, but its lifting starts at a whole second, so the errors do not cancel. They accumulate until `stored_kwh` is reported.
- **Fix.** `record_application` corrects `stored_kwh` by the difference between the old and the new setpoints from the whole second to the start of the call. Several changes within one second add up exactly.
  Adding it to `stored_errors_kwh` was only considered: the range would grow with each limit, and idle a healthy bank.
- **Failed attempt.** At first the correction ran until the confirmation. With equipment that applies at once and confirms 0.65 s later, a tester overcharged a bank by 6.5 kWh (`late_confirmation_overcharges_bank`).
  A call that starts and ends within one second is thus taken to act at its start.
- **Cost.** None measured.
- **Test.** `tests/site/test_subsecond_accounts.py::test_repeated_limits_keep_a_bank_above_min_kwh`, which also compares the account with the simulated meter.
