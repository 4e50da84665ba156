# An acknowledgement was applied without effect

`acknowledge_applied_without_effect`, found by an independent tester (a model). With the source cut off before the curtailment, `line acknowledge` said `applied` and freed nothing.

- **Cause.** Its preview ignored curtailed shifts that their source had yet to revoke.
- **Fix.** They make the preview `pending`, and the command exits with 4.
- **Cost and limits.** None.
- **Test.** `tests/reservations/simulation/test_line_changes.py::test_acknowledgement_reports_a_source_that_missed_the_curtailment`
