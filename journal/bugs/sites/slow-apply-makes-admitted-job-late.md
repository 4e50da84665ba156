# A slow apply_command made an admitted job late

`sites/slow_apply_makes_admitted_job_late`, found by an independent tester (a model). With a command of 45 s, a job got 45 of its 50 kWh.

- **Cause.** The daemon decided 15 s ahead, although a command may take 60 s.
- **Failed attempt.** Following the measured durations alone left the case failing, because its late call was the first slow one.
- **Fix.** An interval is decided 60 s earlier if the plan has no later room for its first 60 s. Also, if one of the last 500 successful calls took over 5 s, the daemon decides earlier by twice the longest, and admits a new job only if it fits after that delay. A fixed lead of 135 s would change the documented 15 s for every site.
- **Cost and limits.** A job that must start at once needed [another fix](first-slow-command-makes-job-late.md).
- **Test.** `tests/site/test_daemon_faults.py::test_slow_command_starts_early_and_counts_in_admission` and `test_job_without_spare_time_is_decided_a_command_timeout_earlier`
