# A shared constant history granted a second budget

Superseded by [declared privacy IDs](../../privacy-ids.md).

Case `constant_history_grants_second_budget`, found by an independent tester (a model). A meter reported 500 kW for 35 days, and resent them with varying ones under a new number.

- **Cause.** The new number's constant run was trimmed as a placeholder, and a constant load with nothing to compare counted as distinct.
- **Fix.** That exemption needs both loads to be untrimmed.
- **Cost and limits.** A meter that overlaps a constant one only in its own constant run needs `data confirm`.
- **Test.** `tests/learning/test_distinct_meters.py::test_shared_constant_history_grants_no_second_budget`
