# One posted job ended the daemon at every start

`sites/posted_job_prevents_daemon_start`, found by an independent tester (a model). The job had 1e12 kWh, 1e-7 kW and a deadline in 9999.

- **Cause.** The solver failed on the reduced jobs too, and nothing caught that.
- **Fix.** Planning and admission halve the job list to find the jobs that the solver cannot handle. Those get no energy, which `missed_kwh` reports.
- **Cost and limits.** Such a job costs about 2 log2(n) more solver calls in each plan.
- **Test.** `tests/site/test_admission.py::test_extreme_job_does_not_keep_another_from_running`
