# A refused limit with a partial interval was applied later

`refused_partial_limit_applied_later`, found by an independent tester (a model). The repetition of a refused limit overrode the owner's next, lower one.

- **Cause.** Refusals are remembered after rounding, and the lower limit made the copy round differently.
- **Fix.** A copy is rounded like a remembered refusal, as it already was like a recorded change.
- **Cost and limits.** None.
- **Test.** `tests/reservations/simulation/test_line_changes.py::test_late_copy_of_a_refused_limit_is_rounded_like_the_first`
