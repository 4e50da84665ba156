# Many line changes stalled a region in every interval

`many_changes_stall_region`, found by an independent tester (a model). With 24,000 changes, a refusal at an interval's start took 480 to 970 ms.

- **Cause.** Each new interval replayed every change over the whole ledger.
- **Fix.** Only the changes that reach the new cells are written, and only old changes are examined for deletion.
- **Cost and limits.** One pass over the changes remains.
- **Test.** `tests/reservations/test_limits.py::test_new_interval_rewrites_only_its_own_cells`
