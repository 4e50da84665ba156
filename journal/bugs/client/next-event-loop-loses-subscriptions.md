# A new event loop lost the subscriptions

Case `clients/next_event_loop_loses_subscriptions`, found on real processes by an independent tester (a model).

- **Cause:** Subscriptions existed only as tasks.
- **Fix:** The client stores their regions, and subscribes again on a new loop.
- **Test:** `tests/client/test_revocation_delivery.py::test_subscriptions_are_restored`.
