# One line's changes blocked its region's other lines

`KR51`, found by a review of the journal and documents (a model). After 10,002 changes of one line, no other could be curtailed.

- **Cause.** The bound was shared by the region.
- **Fix.** Each direction has its own.
- **Cost and limits.** A larger possible snapshot. A direction with 10,000 changes still refuses its own next one.
- **Test.** `tests/reservations/simulation/test_line_changes.py::test_full_audit_trail_blocks_no_other_direction`
