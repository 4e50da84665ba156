# A closed client booked shifts and dropped their revocations

Case `connectors/closed_client_books_without_revocations`, found on real processes by an independent tester (a model). No callback followed a curtailment.

- **Cause:** Only `async with` restored the callback.
- **Fix:** Any booking or subscription restores it, with the earlier subscriptions.
- **Test:** `tests/client/test_revocation_delivery.py::test_closed_client_subscribes_again_for_a_booking`.
