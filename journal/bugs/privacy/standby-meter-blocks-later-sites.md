# A standby meter leaves later sites unconfirmed

Superseded by [declared privacy IDs](../../privacy-ids.md).

Case `standby_meter_blocks_later_sites`, found by an independent tester (a model). Release 0.3.0 does not have it.

- **Cause.** Two deviating hours define an active period, and the constant readings after it count as a placeholder.
- **Failed attempt.** A load with one nonzero value in all but 20 scattered hours counted as different from any load that changed in most of the same hours. The test passed. But of 237 public
  loads that left such a standby under a new number, while the old number froze, 233 got a second budget instead of none.
- **Why no fix is possible.** Those two cases have the same readings, and a second budget is worse than a confirmation.
- **Cost and limits.** Such sites need `data confirm`.
- **Test.** `tests/learning/test_distinct_meters.py::test_standby_meter_blocks_no_later_site`
