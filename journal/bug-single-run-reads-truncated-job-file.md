# `site run --once` reads a half-written `jobs.toml` (open)

Case `single_run_reads_truncated_job_file`, found on real processes by an independent tester (a model). The setpoint was empty, and a job lost its admission.

- **Cause.** In an interval's last 15 s, the command does not wait for a writer. Keeping the earlier jobs instead had [run withdrawn ones](bug-single-run-ignores-open-job-file.md).
- **Not attempted.** Waiting for part of that time, and then failing with a message.
- **Test.** `tests/site/test_job_file.py::test_single_run_keeps_the_jobs_of_a_file_that_is_being_rewritten`, an expected failure.
