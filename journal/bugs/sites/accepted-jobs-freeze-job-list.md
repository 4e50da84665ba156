# Accepted jobs later blocked every withdrawal

Case `accepted_jobs_freeze_job_list`, found on real processes by an independent tester (a model). Once time had moved 1,002 jobs into the next 24 hours, deleting a running job gave 400.

- **Cause:** One function validated and selected the whole list, by a moving window.
- **Fix:** Only new and changed jobs are validated, against every 24 hours that contain them. A stored job that other settings have made invalid blocks nothing either.
- **Cost:** A timetable with over 1,000 deadlines on a later day is refused at once.
- **Test:** `tests/site/test_job_list.py::test_addition_is_refused_if_any_24_hours_would_have_too_many_jobs` and `tests/site/test_job_list.py::test_job_is_withdrawn_from_a_list_of_an_earlier_release_with_too_many`.
