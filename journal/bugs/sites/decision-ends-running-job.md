# A job lost its admission or its progress once the next interval was decided

Cases `late_revision_revokes_admission` and `late_extension_loses_progress`, found on real processes by an independent tester (a model). An admitted job lost its capacity to a new one 60 s before its deadline, and got 13.3 of 27.5 kWh. Another was extended 8 s before its deadline, and started again from 0.

- **Cause:** A decision ends the jobs that are due by its interval, although they still run. A revision took them for withdrawn. [Earlier decisions](slow-apply-makes-admitted-job-late.md) had widened that window from 15 s to 75 s or more.
- **Fix:** The state lists the jobs that the last decision ended, and a revision before their deadlines resumes them first.
- **Cost and limits:** One field in the site's state, which 0.3.0 ignores. `GET /v1/jobs` still omits such a job until a revision.
- **Test:** `tests/site/test_admission.py::test_job_keeps_its_admission_between_the_next_decision_and_its_deadline`, and the test after it.
