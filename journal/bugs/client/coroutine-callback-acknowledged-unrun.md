# An `async def` callback was acknowledged without running

Case `clients/coroutine_callback_acknowledged_unrun`, found on real processes by an independent tester (a model).

- **Cause:** The blocking client discarded the coroutine.
- **Fix:** The callback's thread runs it.
- **Test:** `tests/client/test_revocation_delivery.py::test_blocking_client_runs_the_callback_until_it_returns`.
