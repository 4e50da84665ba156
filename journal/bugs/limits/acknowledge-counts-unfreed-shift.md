# `line acknowledge` called an unfreed shift acknowledged

`acknowledge_counts_unfreed_shift`, found by an independent tester (a model). With the source paused, a transit line read `applied`, although the command exited with 4.

- **Cause.** It printed the previews' results.
- **Fix.** If a region did not answer, each line reads `pending` with the count that it has freed, unless that is all.
- **Cost and limits.** None.
- **Test.** `tests/reservations/simulation/test_line_changes.py::test_acknowledgement_is_pending_while_the_source_does_not_answer`
