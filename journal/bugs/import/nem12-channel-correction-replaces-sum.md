# Refuse NEM12 files that lack a configured channel

- Case: `connectors/nem12_channel_correction_replaces_sum`, found by an independent tester (a model).
- Symptom: A NEM12 correction of one channel replaced the sum of all channels.
- Cause: The NMI configuration of the 200 record was ignored.
- Fix: A NEM12 file that lacks an `E` channel of its NMI configuration is refused, unless `--series` selects the channels.
- Cost: no format change; speed was not measured. Data stored earlier is not repaired.
- Test: `test_correction_without_a_configured_channel_is_refused` in `tests/history/test_misreads.py`.
