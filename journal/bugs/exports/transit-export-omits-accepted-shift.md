# A transit line's export omitted an accepted shift

`history/transit_export_omits_accepted_shift`, found by an independent tester (a model). With the source silent after its answer, the export and the summary lacked the shift, and exited with 0.

- **Cause.** The transit region still had the shift as undecided.
- **Fix.** A line's export first awaits the outcomes of the matching shifts that are undecided at its start. After a second it fails as unavailable.
- **Cost and limits.** Under load a line's export starts about 50 ms later. It fails while a source with such a shift is cut off.
- **Test.** `tests/reservations/simulation/test_line_changes.py::test_transit_export_awaits_the_outcome_of_an_accepted_shift`
