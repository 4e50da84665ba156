# A fork lost the subscriptions

Case `clients/forked_client_loses_subscriptions`, found on real processes by an independent tester (a model).

- **Cause:** The child's client subscribed only to the home region.
- **Fix:** It inherits its parent's regions. Still open: a child that makes no call hears nothing.
- **Test:** `tests/client/test_revocation_delivery.py::test_forked_client_inherits_subscriptions`.
