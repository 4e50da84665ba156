# A temporary NEM12 channel made gaps of other days

`temporary_channel_drops_other_days`, found by an independent tester (a model). With E2 configured on days 11 to 20 of 30, only those days were stored. It was never released.

- **Cause.** Channels whose periods overlapped were required throughout, whatever the configuration said.
- **Fix.** That rule applies only without a configuration. A channel that a configuration omits is required from its first value beside that record.
- **Cost.** If a record omits a channel that has values beside it and then ends, the later intervals are still reported gaps.
- **Test.** `tests/history/test_channels.py::test_temporary_channel_is_required_only_where_configured`
