# One line's changes blocked its region's other lines

`KR51`, found by a review of the journal and documents (a model). After 10,002 changes of one line, no other could be curtailed.

- **Cause.** The bound was shared by the region.
- **Fix.** Each direction has its own.
- **Cost and limits.** A larger possible snapshot.
- **Test.** `tests/reservations/simulation/test_line_changes.py::test_full_audit_trail_blocks_no_other_direction`
- **Open.** A direction with 10,000 retained changes refuses its own next one, even a lower limit, with an error. That takes 10,000 changes within 21 hours or for later intervals. Each is the only record that keeps a retry of its ID from being applied again, so dropping one could undo a later limit. Exempting lower limits would leave the snapshot unbounded, and was not built. Expected failure: `tests/reservations/simulation/test_open_change_bugs.py::test_direction_with_a_full_audit_trail_can_lower_its_limit`.
