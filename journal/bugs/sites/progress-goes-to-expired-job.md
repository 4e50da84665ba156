# Progress was credited to an expired job

`progress_goes_to_expired_job`, found by an independent tester (a model), and reproduced from its name. With two jobs of one name, a report for the running one went to its predecessor.

- **Cause.** An expired job stays active until the next decision, and the earliest deadline won.
- **Fix.** A job whose window contains the present has priority. Before the next one is released, a final report still goes to the expired job.
- **Cost and limits.** None.
- **Test.** `tests/site/test_admission.py::test_progress_goes_to_the_running_job_of_its_name`
