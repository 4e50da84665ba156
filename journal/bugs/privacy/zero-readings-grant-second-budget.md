# Zero readings gave a renumbered meter a second budget

Superseded by [declared privacy IDs](../../privacy-ids.md).

`zero_readings_grant_second_budget`, found on real processes by an independent tester (a model). The old number kept reporting 0 kW, and the meter trained in 10 rounds instead of 5.

- **Cause.** One step to zero counted as 24 changes against the previous day, and two zero-padded names each varied while the other was constant.
- **Fix.** A load's leading and trailing constant runs count as gaps. A change into or out of a constant run of 24 hours is not counted as opposite.
- **Measured.** Of 260 public loads split at the middle and padded with zeros, none gets two budgets; all did before.
- **Cost.** With the other changes to the comparison, storing 2,000 loads of 70 days took 13.2 s instead of 10.5 s (one run on a busy machine).
- **Limits.** A load that varies for under 20 hours counts as constant: two charging profiles with one session under the new name still get two budgets. So do some copies with 4 to 16 estimated hours
  in their only common day, as before. Those are open, without an attempt; `test_copy_with_estimated_hours_in_the_only_common_day_gets_no_budget` is an expected failure.
  Coarse pulse counts have [their own fix](time-shifted-copy-gets-budget.md).
- **Given up.** A name that has only reported zeros gets a budget, and keeps it when another name's meter moves to it. Until then it sends the same bytes as an idle meter, which trains. Afterward
  the two names send the same bytes as two meters of which one stops and one starts. `tests/learning/test_distinct_meters.py::test_meter_that_moves_to_an_idle_site_has_one_budget` is an expected failure.
- **Test.** `tests/learning/test_distinct_meters.py::test_constant_readings_grant_no_second_budget`
