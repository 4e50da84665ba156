# One exception in a coroutine filter dropped a revocation

Case `connectors7/failing_coroutine_filter_drops_revocation`, found on real processes by an independent tester (a model). No callback ran within 45 s. Release 0.3.0 did not await filters.

- **Cause:** An awaited `revocation_filter` had no retry, and the second gateway's push was discarded while it ran.
- **Fix:** The client logs the exception and calls the filter again each second, as it does for `on_revocation`.
- **Cost:** One more task for each awaited filter call.
- **Test:** `tests/client/test_revocation_retries.py::test_failing_coroutine_filter_is_called_again`.
