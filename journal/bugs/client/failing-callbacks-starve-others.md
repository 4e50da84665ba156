# Failing callbacks blocked the others

Case `clients/failing_callbacks_starve_others`, found on real processes by an independent tester (a model).

- **Cause:** A failed callback kept its worker until it succeeded.
- **Fix:** It waits outside the workers, and is queued again.
- **Test:** `tests/client/test_revocation_delivery.py::test_failing_callbacks_do_not_block_another`.
