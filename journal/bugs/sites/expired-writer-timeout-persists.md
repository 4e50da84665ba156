# One writer's expired timeout applied to the next writer

Case `connectors8/expired_writer_timeout_persists`, found on real processes by an independent tester (a model). After a writer had held `jobs.toml` for 33 s, a rewrite of 2 s cost a job its admission.

- **Cause:** A regression of [the wait for writers](rewritten-job-file-yields-to-waiting-job.md). After the timeout the daemon stopped polling, so it missed that the file was closed.
- **Fix:** It polls until the file has no writer.
- **Cost and limits:** Four lease requests a second while the file is open. Writers less than 0.25 s apart may share a timeout.
- **Test:** `tests/site/test_job_file.py::test_writer_after_a_timeout_has_its_own_timeout`.
