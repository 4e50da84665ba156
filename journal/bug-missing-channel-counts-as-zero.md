# Store a gap where a channel's value is missing

- Case: `reports/missing_channel_counts_as_zero`, found by an independent tester (a model).
- Symptom: A register or NEM12 channel without values at the start or end of a file counted as 0 in the sum.
- Cause: A channel counted only from its first to its last value.
- Fix: A channel counts from its first to its last row, so an empty cell or null day there makes the sum a gap.
- Cost: no format change; speed was not measured. Data stored earlier is not repaired.
- Test: `test_null_day_of_one_channel_is_a_gap`, `test_null_channel_replaces_nothing`, `test_empty_last_cell_of_a_register_replaces_nothing` in `tests/history/test_misreads.py`.
