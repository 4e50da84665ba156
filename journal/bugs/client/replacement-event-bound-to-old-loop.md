# Calls on a later event loop raised RuntimeError

Case `connectors/replacement_event_bound_to_old_loop`, found on real processes by an independent tester (a model). It followed a replacement and an outage.

- **Cause:** A replaced shift's event stayed bound to the loop that first waited for it.
- **Fix:** Each loop gets a new signal.
- **Test:** `tests/client/test_revocation_delivery.py::test_replacement_is_awaited_on_successive_event_loops`.
