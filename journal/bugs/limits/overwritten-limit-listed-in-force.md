# `line show` did not mark an overwritten curtailment as pending

Found by an independent tester (a model) as `overwritten_limit_is_listed_in_force`. The curtailment's repetition was `pending`, but its entry in the listing was not.

- **Cause.** The listing marked only the changes whose steps are in force.
- **Fix.** While a direction is overbooked, each listed change is tested like its repetition.
- **Cost.** Up to 100 more such tests for an overbooked direction. A schedule's record lacks its steps, so an overwritten schedule is marked only from version 7, and also if a later limit is exceeded in one of its gaps.
- **Test.** `tests/reservations/simulation/test_refused_changes.py::test_overwritten_limit_is_listed_as_pending_like_its_repetition`
