# A rounded copy got a second budget if it was shifted in time or counted in pulses

Superseded by [declared privacy IDs](../../privacy-ids.md).

The rest of KT6, found by a review of the journal and documents (a model). A copy that was rounded to a tenth of its peak and shifted by 6 hours trained beside its original.
An independent tester (a model) found the same for coarse pulse counts.

- **Cause.** Rounding changes the duplicate check's hashes, and directions were compared only at equal times. A counter carries its remainder forward, which reverses small changes.
- **Fix.** Each pair of loads is also compared in one 28-day period. A new name is unconfirmed if 98% of the changes of the coarser load are the other's at a shift of up to 24 hours,
  or if their running totals are proportional to within one pulse.
- **Measured.** `benchmarks/distinct_meters.py`, with 710 public loads in four periods each and the refusal of copies bypassed:

  | Second budgets, of 2,840 copies | Before | After |
  | --- | --- | --- |
  | Rounded to 1% of the peak, 1 hour early | 2,797 | 91 |
  | Rounded to 5%, 24 hours late | 2,787 | 189 |
  | Rounded to 10%, 6 hours late | 2,838 | 481 |
  | Pulses of 5% of the peak interval | 1,450 | 28 |
  | Pulses of 20% | 2,672 | 52 |
  | Pulses of 100% | 2,749 | 861 |
  | Rounded to 10%, not shifted | 310 | 310 |

  These loads and 1,000 generated ones were also imported together, in nine variants and five periods. The number of unconfirmed names rose only for the buildings, by at most two.
  Their file has two pairs that are copies: `Office_Elizabeth` and `PrimClass_Elisabeth` at a shift of 3 hours, and `Office_Erik` and `PrimClass_Elmer` at 1 hour, with correlations above 0.9999.
  The thresholds were chosen on these loads, so that is no independent test.
- **Failed attempts.** Counting only opposite changes excluded up to 7 more of 1,000 coarsely rounded meters. Allowing one pulse for each of the two loads excluded 13 of 237 flat ones.
  Shifting loads that repeat every day excluded up to 7 more of 1,000.
- **Cost.** Comparing 1,000 loads takes 3.2 s of processor time instead of 1.0 s (one run on a busy machine), while an import holds the store's lock.
- **Limits.** The two loads need two weeks in common, and changes in over a quarter of the comparisons. Larger shifts, and shifts of a load that repeats every day, depend on the duplicate check.
- **Open.** A copy that keeps fewer changes looks like a switched load, shifted or not, and gets a budget. No fix was attempted. `test_copy_that_keeps_few_changes_gets_no_budget` is an expected failure.
- **Tests.** `tests/learning/test_open_privacy_bugs.py::test_rounded_and_time_shifted_copy_gets_no_budget`, and `test_copy_in_coarse_pulses_gets_no_budget` in `tests/learning/test_distinct_meters.py`
