# A run counted as ended between two of its workers

Case `remembered_run_frees_live_worker`, found on real processes by an independent tester (a model), in the hour after [a run's lock](../../request-log.md) was added.
A program started one process for each job. After the first had exited, another program of the same command acknowledged the second job's shift while it ran.

- **Cause:** A client remembered for good that a run had no lock, to spare a restarted fleet one query for each shift. But only a process that has made a request holds that lock.
- **Fix:** The result is kept for 5 ms, which is less than a booking, a curtailment and its notice take.
- **Cost:** Up to 200 more queries a second while a restart acknowledges.
- **Test:** `tests/client/test_request_log.py::test_run_whose_worker_has_exited_is_alive_again_with_its_next_worker`.

## Its opposite stays

`orphaned_worker_blocks_restart`, by the same tester: a `ProcessPoolExecutor`'s workers outlive a parent that a signal has ended, and keep the lock. The unnamed restart then waits for them, with a warning.
Such a worker may run the load, so acknowledging would be unsafe. A `program_name` avoids the wait. The expected failure is `test_restart_acknowledges_beside_an_idle_orphaned_worker`.
