# The dashboard ignored interfaces and caps

Found by an independent tester (a model) in a browser, without a case script. A line was free and blue while its interface was closed or full, and the banner said that sites must acknowledge a cap.

- **Cause.** Each counter was drawn by itself. The banner had one sentence for any excess, about the fullest period only.
- **Fix.** A line's free power is the least of its own and each interface's, divided by the weight. A closed, full, unconfirmed or unreadable interface marks its lines on the map and in their charts.
  Caps and curtailments have a sentence each, so a higher cap hides no curtailment.
- **Cost.** None.
- **Tests.** `tests/dashboard/test_prepared_states.py::test_line_is_only_as_free_as_its_interface` and `test_only_a_curtailment_awaits_acknowledgements`
