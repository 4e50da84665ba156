# A waiting job took an admission while `jobs.toml` was rewritten

Case `connectors6/rewritten_job_file_yields_to_waiting_job`, found on real processes by an independent tester (a model). The writer paused for 2 s, and the admitted job then lacked 115 of 150 kWh.

- **Cause:** The incomplete file parsed, so it withdrew the admitted job, and a waiting job was admitted.
- **Fix:** The daemon does not read the file while a process has it open for writing, which Linux shows by refusing a read lease. Letting the returning job displace the other would break an admission too.
- **Cost and limits:** A writer that keeps the file open delays its first change by 30 s. An incomplete file is still read after that timeout, at the daemon's start, between two openings, and if the daemon gets no lease because another user owns the file.
- **Test:** `tests/site/test_job_file.py::test_waiting_job_takes_no_admission_while_the_file_is_being_written`, and the test after it.
