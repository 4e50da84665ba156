# An inactive tariff register dropped readings

- Case: `connectors/inactive_tariff_register_drops_readings`, found by an independent tester (a model).
- Symptom: With `day` empty at night and `night` 0 by day, the nights were dropped.
- Cause: A register with a value in over half of all rows counted as missing wherever it was empty.
- Fix: A register is compared with the rows in which the others count. What that leaves open is refused, and `--empty-register` settles it.
- Cost: Some tables with empty registers now need the option, above all with `--replace`.
- Test: `tests/history/test_channels.py`.
