# `site run --once` dated `stored_kwh` at the next interval

Case `single_run_misdates_stored_energy`, found on real processes by an independent tester (a model). The setpoints charged a bank of 100 kWh to 158 kWh.

- **Cause.** A decision took the measurement for the energy at the start of the decided interval, which omits the rest of the running setpoint. A daemon did the same for a file that was written just before a decision.
- **Fix.** Every measurement is dated at the present.
- **Cost and limits.** A script that wrote a prediction for the next interval must now write the measurement.
- **Test.** `tests/site/test_job_file.py::test_single_run_dates_stored_energy_at_the_present`
