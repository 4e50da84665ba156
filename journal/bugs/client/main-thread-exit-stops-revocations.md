# Revocations stopped with the main thread

Case `clients/main_thread_exit_stops_revocations`, found on real processes by an independent tester (a model).

- **Cause:** Executors refuse work once the main thread has returned.
- **Fix:** Each callback gets its own thread, which costs one thread start.
- **Test:** `tests/client/test_revocation_delivery.py::test_blocking_client_runs_the_callback_until_it_returns`.
