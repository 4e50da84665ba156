# An acknowledgement counted shifts that it did not free

`history/transit_acknowledgement_frees_nothing`, found by an independent tester (a model). On a transit line it gave `shift_count=1`.

- **Cause.** It counted every source's shifts.
- **Fix.** It counts only the region's own. A preview still counts every shift that holds the line: a first attempt changed that too, and `line acknowledge` then left no entry in a transit line's audit trail.
- **Cost and limits.** None.
- **Test.** `tests/reservations/simulation/test_line_changes.py::test_acknowledgement_on_a_transit_line_counts_no_shift`
