# A worker's `close()` skipped the acknowledgement of its replacement

Case `connectors7/worker_close_skips_acknowledgement`, found on real processes by an independent tester (a model). The next replacement was refused, or 300 MW stayed held. Release 0.3.0 does not have it.

- **Cause:** Since [an earlier fix](worker-acknowledges-inherited-shift.md), `close()` did not wait for an acknowledgement that depends on another process. No other process knows the successor, so none waited.
- **Fix:** `close()` waits for every replaced shift again.
- **Cost:** It takes up to `timeout_seconds` if the owner's callback is slow or never runs.
- **Test:** `tests/client/test_revocation_retries.py::test_close_waits_for_a_replacement_that_depends_on_another_process`.
