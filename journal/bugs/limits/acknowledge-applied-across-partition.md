# `line acknowledge` reported a transit line that it had not freed

`acknowledge_applied_across_partition`, found by an independent tester (a model). The source answered the command, but was cut off from the transit region.

- **Cause.** The command checked a transit line only if a region gave an error.
- **Fix.** It waits until each transit line holds none of the shifts, and reports `pending` after its timeout.
- **Cost and limits.** One more preview for each such line.
- **Test.** `tests/reservations/simulation/test_line_changes.py::test_acknowledgement_is_pending_until_the_transit_line_is_free`
