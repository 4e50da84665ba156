# Independent chargers are taken for copies of one another

Superseded by [declared privacy IDs](../../privacy-ids.md).

Case `independent_chargers_unconfirmed`, found on real processes by an independent tester (a model). With 35 days of readings, 80 of 100 chargers were unconfirmed, and none with a year. Release 0.3.0 does not have it.

- **Cause.** Loads that are mostly zero rarely change in opposite directions, and a quarter of equal changes then counts as a rounded copy.
- **Attempt.** `experiments/idle_load_comparison.patch`. Two such loads with two weeks in common differ if under 60% of the coarser one's changes are the other's, at every shift of up to 24 hours.
  Of 100 generated chargers, 0 to 4 were then unconfirmed, instead of 82 with 35 days and 47 or 48 with 70.
- **Why it was not kept.** More copies that are shifted in time got a second budget. The charger copies had been unconfirmed by the same chance as the independent chargers. Copies that
  are not shifted were unaffected, as were all copies of 477 real buildings and customers.

  | Second budgets | Now | With the patch |
  | --- | --- | --- |
  | SimBench, rounded and 1 hour early, of 312 | 83 | 92 |
  | SimBench, rounded and 24 hours late, of 312 | 126 | 135 |
  | SimBench, 7 days late, of 312 | 310 | 311 |
  | Chargers, 7 days late, of 400 | 345 | 400 |

- **Workaround.** `cerise data confirm`, or more days in an import before the first training.
- **Test.** `tests/learning/test_distinct_meters.py::test_independent_chargers_get_a_budget_each`, an expected failure.
