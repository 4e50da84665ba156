# An idle or slightly different day gave a new site number a second budget

Superseded by [declared privacy IDs](../../privacy-ids.md).

`idle_day_grants_second_budget`, found by an independent tester (a model), and the rest of KT6. After a late upload under its old number, a renumbered meter trained in 10 rounds instead of 5.

- **Cause.** A shared day that the duplicate check did not refuse counted as proof of two meters. That check misses idle, incomplete and altered days.
- **Fix.** Two loads now need evidence that they differ. Scaling and rounding preserve order, so it is one load rising while the other falls: in five comparisons or more, and in over a tenth of those
  in which both change. A constant or switched load also differs from a varying one, unless it is unusually idle. This replaces the rule about gaps.
- **Measured.** With the refusal of copies disabled, a year of each of 251 public loads was stored with a copy. Every scaled copy and every copy rounded to 1% of the peak was unconfirmed, and all but one at 5%.
- **Cost.** Of a year's loads imported together, 0 of 17 homes, 0 of 378 buildings, 1 of 237 Portuguese customers and 17 of 78 SimBench profiles need `data confirm`. So do sites that join after a meter has become idle.
  The time of the comparison was not measured.
- **Limits.** A copy that is shifted in time depends on the duplicate check alone. Sparse loads without a common hour are compared only by their days. An old number that delivers
  unrelated readings sends the same bytes as a second meter.
- **Tests.** `test_altered_late_upload_confirms_no_new_number` and `test_copy_that_is_not_refused_gets_no_budget` in `tests/learning/test_forwarded_copies.py`
