# The child of a closed parent never acknowledged

Case `connectors2/child_of_closed_parent_never_acknowledges`, found on real processes by an independent tester (a model). The load had stopped, but the limit stayed pending. No release had the bug.

- **Cause:** The child left its parent's shifts to the parent while that process existed, even if it had closed its client or was not subscribed to the region.
- **Fix:** [File locks](forked-worker-acknowledges-running-load.md) show which process is subscribed to which region.
- **Test:** `tests/client/test_blocking_client.py::test_child_acknowledges_once_its_parent_has_closed`, `::test_child_acknowledges_in_a_region_without_its_parent`.
