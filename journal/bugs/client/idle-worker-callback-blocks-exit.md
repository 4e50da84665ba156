# An idle worker ran the callback and could not exit

Case `connectors2/idle_worker_callback_blocks_exit`, found on real processes by an independent tester (a model). After one revocation, `ProcessPoolExecutor.shutdown()` never returned. No release had the bug.

- **Cause:** Every child connected a second after its fork. Its callback waited for a thread that existed only in the parent.
- **Fix:** A child connects only at its first call.
- **Test:** `tests/client/test_blocking_client.py::test_child_without_a_call_receives_no_revocation`.
