# Relaxing a job took away its admission

`relaxed_job_loses_admission`, found by an independent tester (a model), and reproduced from its name. A refused job that was listed earlier got the capacity.

- **Cause.** Any change made a job a new candidate.
- **Fix.** A relaxed job stays admitted. A tightened one is tested before the jobs that were not admitted.
- **Cost and limits.** None.
- **Test.** `tests/site/test_admission.py::test_changed_job_that_still_fits_keeps_the_admission`
