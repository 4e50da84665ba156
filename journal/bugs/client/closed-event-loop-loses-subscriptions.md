# `loop.close()` lost the subscriptions

Case `connectors/closed_event_loop_loses_subscriptions`, found on real processes by an independent tester (a model). No callback ran on the next loop.

- **Cause:** The tasks of a closed loop never end, so they counted as running.
- **Fix:** They are forgotten on the next loop.
- **Test:** `tests/client/test_revocation_delivery.py::test_subscriptions_survive_a_loop_that_is_closed_with_its_tasks`.
