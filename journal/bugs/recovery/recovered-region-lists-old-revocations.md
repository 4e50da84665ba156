# A recovered region briefly listed its old revocations as complete

Case `recovered_region_lists_old_revocations`, found on real processes by an independent tester (a model). For 110 ms, `GET /v1/revocations` gave an empty list. Release 0.3.0 has it too.

- **Cause.** The new leader sent its set before it had applied the entry that starts the rebuild.
- **Fix.** The set is incomplete while the state's epoch precedes the group's.
- **Cost and limits.** None.
- **Test.** `tests/reservations/simulation/test_rollback.py::test_revocations_are_incomplete_from_a_rollback_until_the_rebuild_ends`
