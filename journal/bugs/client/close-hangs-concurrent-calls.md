# `close` left other threads' calls blocked

Case `clients/close_hangs_concurrent_calls`, found on real processes by an independent tester (a model). Threads that polled during `close` never returned.

- **Cause:** A call could be submitted after the tasks were cancelled and before the loop closed.
- **Fix:** Submission and the stop share a lock, and a later call raises `RuntimeError`.
- **Test:** `tests/client/test_blocking_client.py::test_call_during_close_raises`.
