# An interrupted call acknowledged a replaced shift

Case `clients/interrupted_replacement_acknowledged`, found on real processes by an independent tester (a model).

- **Cause:** The call went on after its caller had left.
- **Fix:** It is cancelled, so the revocation goes to the callback. A signal could still arrive between the call's completion and its return, so the calling thread now sets a flag as its last step, and only that flag permits the acknowledgement. The event loop polls it, because a signal handler could raise in a notification.
- **Cost:** A blocking replacement is acknowledged up to 1 ms later.
- **Test:** `tests/client/test_revocation_delivery.py::test_interrupted_call_is_cancelled`, `tests/client/test_blocking_client.py::test_replacement_is_acknowledged_only_if_the_call_returns`.
