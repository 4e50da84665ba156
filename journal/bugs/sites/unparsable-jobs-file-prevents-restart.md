# A bad jobs.toml prevented a restart

`unparsable_jobs_file_prevents_restart`, found by an independent tester (a model), and reproduced from its name. A running daemon kept the earlier jobs, but the next start failed.

- **Cause.** The earlier jobs were only in memory.
- **Fix.** `data/file_jobs.json` holds the jobs of the last valid file, in the format of `data/jobs.json`. Release 0.3.0 ignores it.
- **Cost and limits.** A bad file at the very first start is still an error.
- **Test.** `tests/site/test_daemon_faults.py::test_earlier_jobs_outlast_a_bad_file_and_a_restart`
