# A worker with the process ID of the client's creator blocked

Case `connectors3/reused_process_id_hangs_client`, found on real processes by an independent tester (a model). In a daemonized program, the first call of such a worker never returned.

- **Cause:** `Client` found its thread by process ID, so the worker submitted the call to the creator's event loop, which no thread ran.
- **Fix:** The key also has the fork depth, which differs from that of every ancestor.
- **Cost:** None.
- **Test:** `tests/client/test_blocking_client.py::test_child_with_the_creators_process_id_starts_a_thread`.
