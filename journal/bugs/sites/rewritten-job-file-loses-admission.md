# Rewriting `jobs.toml` took away an admission

Case `rewritten_job_file_loses_admission`, found on real processes by an independent tester (a model). The file was empty for 2 s, and the admitted job then lacked 117 of 150 kWh.

- **Cause.** An empty file withdraws every job, and the returning jobs were admitted in the order of the file.
- **Fix.** A job that was admitted until its withdrawal is tested before the other candidates. Ignoring an empty file was rejected: it is a valid way to withdraw all jobs, and a half-written file can parse too.
- **Cost and limits.** The jobs do not run while they are absent. A restart forgets the order. A waiting job could [take their capacity](rewritten-job-file-yields-to-waiting-job.md).
- **Test.** `tests/site/test_job_file.py::test_job_regains_its_admission_after_the_file_was_briefly_empty`
