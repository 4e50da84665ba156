# Part of a day under an old site number gave the new number a second budget

Superseded by [declared privacy IDs](../../privacy-ids.md).

`partial_day_grants_second_budget`, found by an independent tester (a model). A renumbered meter delivered 20 hours of one day under its old number too. It trained in 10 rounds instead of 5, at the same reported epsilon.

- **Cause.** A day with 75% coverage counted as compared, but a fingerprint includes the day's gaps, so the duplicate check saw two different days.
- **Fix.** Loads with no complete day in common are compared by their hourly means. A day on which they differ only in their gaps is not shared, so the new name stays unconfirmed.
- **Cost.** One comparison for each such pair of loads; the time was not measured. Different meters that agree in all their common hours, as idle ones do, need `data confirm`.
- **Limits.** This missed idle and altered days, and [was replaced](idle-day-grants-second-budget.md).
- **Test.** `tests/learning/test_forwarded_copies.py::test_partial_day_confirms_a_new_number_only_if_the_readings_differ`
