# A callback that failed in a TaskGroup was not repeated

Case `connectors/task_group_callback_not_repeated`, found on real processes by an independent tester (a model). The load kept running. The fix for cancelled callbacks had caused this.

- **Cause:** The TaskGroup left the worker marked as cancelled.
- **Fix:** Each awaitable callback runs in its own task.
- **Test:** `tests/client/test_revocation_delivery.py::test_callback_that_fails_in_a_task_group_is_repeated`.
