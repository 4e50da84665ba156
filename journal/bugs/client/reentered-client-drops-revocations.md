# A client that was entered again dropped revocations

Case `clients/reentered_client_drops_revocations`, found on real processes by an independent tester (a model).

- **Cause:** `close` removed the callback for good.
- **Fix:** Entering restores the callback and the subscriptions.
- **Test:** `tests/client/test_revocation_delivery.py::test_subscriptions_are_restored`.
