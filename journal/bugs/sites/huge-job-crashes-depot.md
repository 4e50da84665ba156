# A job of 999,999,999,999 kWh crashed a depot at every start

Case `huge_job_crashes_depot`, found on real processes by an independent tester (a model). The job was stored before the planner refused it.

- **Cause:** The planner checks the range again after dividing by the efficiency.
- **Fix:** Such a job is refused. A stored one is listed as not admitted, and never planned.
- **Cost:** None measured.
- **Test:** `tests/site/test_job_list.py::test_stored_job_that_is_now_invalid_is_listed_and_can_be_withdrawn`.
