# A slow apply_command made an admitted job late

`sites/slow_apply_makes_admitted_job_late`, found by an independent tester (a model). With a command of 45 s, a job got 45 of its 50 kWh.

- **Cause.** The daemon decided 15 s ahead, although a command may take 60 s.
- **Fix.** If one of the last 500 successful calls took over 5 s, the daemon decides earlier by twice the longest, and admits a new job only if it fits after that delay. A fixed lead of 135 s would change the documented 15 s for every site.
- **Cost and limits.** The first call that is much slower than all recent ones is still late, and a job without spare time then lacks that energy.
- **Test.** `tests/site/test_daemon_faults.py::test_slow_command_starts_early_and_counts_in_admission`
