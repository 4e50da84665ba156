# `site run --once` ignored an open `jobs.toml`

Case `connectors8/single_run_ignores_open_job_file`, found on real processes by an independent tester (a model). Each run exited with 0 and ran a withdrawn job.

- **Cause:** A regression of [the wait for writers](rewritten-job-file-yields-to-waiting-job.md). The read was deferred, and a single run never repeats it.
- **Fix:** A single run waits for the writer before it decides, and then always reads the file.
- **Cost and limits:** A run takes up to 30 s longer. The wait ends 15 s before the interval, so that the decision is in time. It is then [revised](single-run-reads-truncated-job-file.md).
- **Test:** `tests/site/test_job_file.py::test_single_run_waits_for_a_writer_and_then_reads_the_file`.
