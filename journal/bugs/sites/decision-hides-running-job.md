# A decision hid a job that still ran

Case `decision_hides_running_job`, found on real processes by an independent tester (a model). 8 s before its deadline, a job ran at 990 kW and was not listed.

- **Cause:** The decision ends a job 15 to 75 s early, and only active jobs were listed.
- **Fix:** The jobs that the last decision ended are listed until their deadlines.
- **Cost:** None measured.
- **Test:** `tests/site/test_job_list.py::test_job_is_listed_until_its_deadline`.
