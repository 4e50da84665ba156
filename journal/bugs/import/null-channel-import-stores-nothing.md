# A NEM12 import stored nothing and succeeded

- Case: `connectors/null_channel_import_stores_nothing`, found by an independent tester (a model).
- Symptom: A file with a channel that is null throughout exited with 0 and an empty store.
- Cause: The [fix for missing channels](missing-channel-counts-as-zero.md) padded channels with gaps, which satisfied the checks for values.
- Fix: The padding is gone. A site without a complete interval is refused, and the message names `--series`.
- Cost: none.
- Test: `tests/history/test_channels.py`.
