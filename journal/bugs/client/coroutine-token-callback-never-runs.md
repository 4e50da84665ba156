# An `async def on_token_refused` never ran

Case `connectors5/coroutine_token_callback_never_runs`, found on real processes by an independent tester (a model). The program was not told to stop its load after its token expired. Release 0.3.0 has it.

- **Cause:** The client discarded the results of `on_token_refused` and `on_manifest`. It also took the coroutine of an `async def revocation_filter` as true, and so acknowledged shifts that the filter rejects.
- **Fix:** An awaitable from the first two runs in its own task. `close()` does not cancel it, so the callback may close the client. An awaitable from the filter is awaited before `on_revocation`.
- **Cost:** None for plain functions.
- **Test:** The three `test_coroutine_*` tests in `tests/client/test_token_refusal.py`.
