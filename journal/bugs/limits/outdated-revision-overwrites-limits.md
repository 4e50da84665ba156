# An outdated revision applied after 55 other loads

Found by an independent tester (a model) as `outdated_revision_overwrites_limits`. It replaced 100 MW by 400 MW, and a shift of 300 MW was accepted.

- **Cause.** The check read only the last 50 schedules of the audit trail.
- **Fix.** Each document's highest revision is a [tombstone](../../tombstones.md), until its schedule's end has left the retention.
- **Cost.** 16 bytes for each document. It needs cluster version 7.
- **Test.** `tests/reservations/test_tombstones.py::test_repetition_returns_its_first_result_or_an_error_and_changes_nothing`
