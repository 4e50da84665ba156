# Store a gap where a channel's value is missing

- Case: `reports/missing_channel_counts_as_zero`, found by an independent tester (a model).
- Symptom: A register or NEM12 channel without values at the start or end of a file counted as 0 in the sum.
- Cause: A channel counted only from its first to its last value.
- Fix: A channel counts from its first to its last row, so an empty cell or null day there makes the sum a gap.
- Cost: no format change; speed was not measured. Data stored earlier is not repaired.
- Test: `test_null_day_of_one_channel_is_a_gap`, `test_null_channel_replaces_nothing`, `test_empty_last_cell_of_a_register_replaces_nothing` in `tests/history/test_misreads.py`.

That fix was incomplete: `connectors/missing_channel_still_counts_as_zero`, found by an independent tester (a model). Channels in separate archive members, channels without records for some days, suffixes such as `EA`, and rows without a unit still counted as 0. Now each NEM12 record requires the channels of its configuration, across the archive, and incomplete intervals are reported. A table's empty register is refused if it could be inactive or missing. Test: `tests/history/test_channels.py`.
