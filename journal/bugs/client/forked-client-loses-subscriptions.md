# A fork lost the subscriptions

Case `clients/forked_client_loses_subscriptions`, found on real processes by an independent tester (a model).

- **Cause:** The child's client subscribed only to the home region.
- **Fix:** At its first call, it inherits its parent's regions. It acknowledges only [the shifts that it owns](forked-worker-acknowledges-running-load.md).
- **Failed attempt:** Connecting a child that makes no call. Such a child cannot be told from [an unrelated worker](idle-worker-callback-blocks-exit.md), so a daemon must make a call after its fork, as in 0.3.0.
- **Test:** `tests/client/test_revocation_delivery.py::test_forked_client_inherits_subscriptions`.
