# A change that had aged out was applied again

Found by an independent tester (a model) as `old_change_id_is_applied_again`. After the retention, a replayed 400 MW replaced the later 100 MW.

- **Cause.** Only removals for room left a digest. A removal by age left none, also of an acknowledgement or attestation, whose repetition would then cover later revocations.
- **Fix.** Every removal leaves a [tombstone](../../tombstones.md). A replica also checks it when it applies the entry, because another change can displace the record after the leader's check.
- **Cost.** 12 bytes for each change without an end, up to 1.8 MB for each direction. It needs cluster version 7. IDs that aged out earlier stay unknown.
- **Test.** `tests/reservations/test_tombstones.py::test_repetition_returns_its_first_result_or_an_error_and_changes_nothing`, and `test_repetition_is_not_applied_if_its_record_is_dropped_after_the_check`
