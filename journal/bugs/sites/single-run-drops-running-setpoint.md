# The revision of `site run --once` removes the running setpoint

Cases `single_run_drops_running_setpoint` and `single_run_credits_future_energy`, found on real processes by an independent tester (a model). A load of 3,600 kW stopped for 11 s, and its job was credited that energy.

- **Cause.** A regression of [the revision after a writer](single-run-reads-truncated-job-file.md). It started at the next interval, and a revision settles and removes everything before its start.
- **Fix.** It starts at the present, as every other revision does.
- **Cost.** Such a run also decides the rest of the running interval.
- **Test.** `tests/site/test_job_file.py::test_revision_of_a_single_run_keeps_the_running_setpoint`.
