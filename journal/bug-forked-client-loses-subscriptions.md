# A fork lost the subscriptions

Case `clients/forked_client_loses_subscriptions`, found on real processes by an independent tester (a model).

- **Cause:** The child's client subscribed only to the home region.
- **Fix:** It inherits its parent's regions. A child that makes no call connects after a second. It acknowledges [its parent's shifts](bug-forked-worker-acknowledges-running-load.md) only once that has exited: an unrelated worker's callback changes only its copy of the parent's state, and would free a line whose load still runs.
- **Cost:** Each fork of a process with `on_revocation` that lives for a second opens connections and runs the callback.
- **Test:** `tests/client/test_revocation_delivery.py::test_forked_client_inherits_subscriptions`, `tests/client/test_blocking_client.py::test_child_without_a_call_receives_revocations`.
