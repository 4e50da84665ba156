# Some exceptions ended the delivery of revocations

Case `clients/raising_callback_not_repeated`, found on real processes by an independent tester (a model).

- **Cause:** Only `Exception` was caught, and a thread's exception reached the event loop unchanged.
- **Fix:** Any exception of the callback's thread, and a cancellation that is not the worker's own, counts as a failure.
- **Test:** `tests/client/test_revocation_delivery.py::test_blocking_client_runs_the_callback_until_it_returns`.
