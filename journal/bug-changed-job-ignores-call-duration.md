# A changed job stays admitted when every apply_command becomes slow (open)

Case `connectors8/changed_job_ignores_call_duration`, found on real processes by an independent tester (a model). A job was changed to 15 kWh in 140 s as calls began to take 40 s. It stayed admitted and got 13.4 kWh.

- **Cause:** The repeated admission of a changed job counts the late call, but not the call that makes up for it. A new job's counts both.
- **Failed attempt:** Treating it as a new job in `_resolve_admissions` passes the test below. It fails `test_admission_without_spare_time_waits_for_the_command[15-True-True]`, which requires a changed job to keep its admission after a single slow call. At the response, the daemon cannot tell the two cases apart.
- **Remaining option:** Refuse in both cases, and replace that expectation. This refuses some jobs that would finish.
- **Test:** `tests/site/test_open_bugs.py::test_changed_job_is_not_admitted_if_repeated_slow_calls_make_it_late` is an expected failure.
