# A standby meter leaves later sites unconfirmed (open)

Case `standby_meter_blocks_later_sites`, found by an independent tester (a model). Release 0.3.0 does not have it.

- **Cause.** Two deviating hours define an active period, and the constant readings after it count as a placeholder.
- **Fix.** Not attempted. The readings equal those of a renumbered meter whose old number froze, for which a second budget is worse.
- **Cost and limits.** Such sites need `data confirm`.
- **Test.** `tests/learning/test_distinct_meters.py::test_standby_meter_blocks_no_later_site`
