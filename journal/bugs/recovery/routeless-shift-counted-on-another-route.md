# A shift without a route was counted on another route

Seen in two rebuild campaigns by an independent tester (a model). After activation, a summary's `shift_count` exceeded the rows by the number of repaired cancellations.

- **Cause.** A rebuild under cluster version 4 adds an acceptance to a tombstone, whose window is empty. That emits no total, so `accumulate_steps` carried its `start_count` into the first total of the next route. Once that total was sealed, the repaired shift counted a second time.
- **Fix.** `compute_steps` skips rows with an empty window, at any cluster version.
- **Limit.** A total that release 0.3.0 has sealed keeps the excess count. It does not record which rows contributed. Its energy is right.
- **Cost.** One comparison for each row, not measured.
- **Test.** `tests/reservations/test_routeless_shifts.py::test_repaired_cancellation_is_counted_once`.
