# A lower power cap left an impossible job admitted

The open case is fixed: see [site-past-setpoints.md](../../site-past-setpoints.md#a-lowered-power-cap).

Case `lowered_cap_keeps_admission`, found on real processes by an independent tester (a model). After `power_cap_kw` went from 100 to 20, a job read `is_admitted` while its plan missed 61 of 80 kWh.

- **Cause:** An unchanged job kept its admission, and the state did not record the settings.
- **Fix:** The state has the cap and the efficiency. If either has fallen, the admitted jobs are tested again, before the others.
- **Only considered:** Testing them at every start would take the admission from a job that is a second behind.
- **Cost and limits:** Two fields in the site's state, which 0.3.0 ignores. A reduction in the same restart as the upgrade from 0.3.0 is not noticed.
- **Open, not tried:** Another tester restarted sites with a lower cap within 15 s of an interval. The first call repeated the running interval's old power, which lasted for up to 14 s (`tests/site/test_accounts.py::test_first_decision_after_a_restart_follows_a_lowered_cap`, an expected failure).
- **Test:** `tests/site/test_admission.py::test_reduced_settings_repeat_the_admissions`.
