# An idle or slightly different day grants a second budget (open)

Case `idle_day_grants_second_budget`, found on real processes by an independent tester (a model). A renumbered meter trained 10 rounds instead of 5, with the same reported epsilon.

- **Cause.** A day that both numbers have counts as evidence of two meters, unless its values are equal and its gaps differ. A late upload of an idle day, or of a day with one different hour, therefore confirms the new number.
- **Not attempted.** Counting a day only if the two loads clearly differ on it.
- **Test.** `tests/learning/test_forwarded_copies.py::test_partial_day_with_one_different_reading_confirms_no_new_number`, an expected failure.
