# `site run --once` reads a half-written `jobs.toml`

Case `single_run_reads_truncated_job_file`, found on real processes by an independent tester (a model). The setpoint was empty, and a job lost its admission.

- **Cause.** In an interval's last 15 s, the command did not wait for a writer. Keeping the earlier jobs instead had [run withdrawn ones](single-run-ignores-open-job-file.md).
- **Fix.** As the daemon does, it decides in time with the earlier jobs, and revises the setpoints once the writer closes the file or its 30 s expire.
- **Cost.** Such a run ends up to 30 s later. The decision that it prints precedes the revision.
- **Test.** `tests/site/test_job_file.py::test_single_run_keeps_the_jobs_of_a_file_that_is_being_rewritten`.
