# 1,000 short jobs silently dropped an admitted job

Case `short_jobs_drop_admitted_job`, found on real processes by an independent tester (a model). A running job of 25 hours stopped, and was missing from the list and from `missed_kwh`.

- **Cause:** Beyond 1,000 jobs, those due after 24 hours were deferred whether or not they were admitted, and a deferred job counted as withdrawn.
- **Fix:** `site/job_list.py` never defers an admitted job. Jobs that must run within 24 hours have 1,000 further entries. A deferred job is listed as not admitted, and is in `missed_kwh` once it is urgent.
- **Cost:** A plan can have 2,000 jobs.
- **Test:** `tests/site/test_job_list.py::test_short_jobs_leave_an_admitted_job_admitted`.
