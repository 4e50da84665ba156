# A negated copy got a second budget

Superseded by [declared privacy IDs](../../privacy-ids.md).

`negated_copy_gets_second_budget`, found on real processes by an independent tester (a model). A signed load and its copy times -1 both trained.

- **Cause.** Opposite changes alone counted as proof of two meters.
- **Fix.** The rarer of the opposite and the equal changes must reach the threshold.
- **Cost.** Two meters that always change in opposite directions need `data confirm`.
- **Test.** `tests/learning/test_distinct_meters.py::test_negated_copy_gets_no_budget`
