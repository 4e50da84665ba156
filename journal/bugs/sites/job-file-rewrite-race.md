# A writer truncated `jobs.toml` between the check and the read

Case `connectors8/job_file_rewrite_race`, found on real processes by an independent tester (a model). At about 60 rewrites a second, a job lost its admission after 103 and 269 plans.

- **Cause:** The daemon released the read lease before it read the file.
- **Fix:** It holds the lease until the file is read.
- **Cost:** A writer's `open` waits while the file is parsed. With `O_NONBLOCK`, it fails with `EWOULDBLOCK` during that time.
- **Test:** `tests/site/test_job_file.py::test_writer_cannot_truncate_the_file_between_the_check_and_the_read`.
