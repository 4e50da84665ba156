# A NEM12 channel's null first day counted as 0

`null_channel_day_counts_as_zero`, found by an independent tester (a model). `--replace` then overwrote the correct sums.

- **Cause.** Since [an earlier fix](temporary-channel-drops-other-days.md), a channel that the configuration omits was required only from its first value.
- **Fix.** It is required from its first record, null or not, if both channels ever have a value in the same interval.
- **Failed attempt.** Without that condition, a meter exchange at noon lost the old meter's morning (`null_lead_in_drops_old_meter`, found by another tester). The test after the one below shows it.
- **Cost and limits.** The null morning of a channel that is added at noon is a reported gap.
- **Test.** `tests/history/test_channels.py::test_null_first_days_of_an_unconfigured_channel_are_gaps`
