# A schedule was applied again after 1,100 later loads

Found by an independent tester (a model) as `repeated_schedule_is_applied_again`. Its 390 MW replaced 100 MW.

- **Cause.** Schedules had their own bound of 1,024 digests, to keep snapshots small.
- **Fix.** A [tombstone](../../tombstones.md) expires with its change's end, which bounds them without a low count.
- **Cost.** 12 bytes for each load. It needs cluster version 7.
- **Test.** `tests/reservations/test_tombstones.py::test_repetition_returns_its_first_result_or_an_error_and_changes_nothing`
