# One Green Button meter gave two loads

`green_button_meter_stored_twice`, found by an independent tester (a model). Release 0.3.0 has it too. Its delivered and net energy were both stored.

- **Cause.** Each reading type was a load.
- **Fix.** A usage point has one load: energy before power, and delivered before net. The others are listed as left out.
- **Cost.** Importing another takes `--series`, also if it covers another period.
- **Test.** `tests/history/test_column_roles.py::test_usage_point_has_one_load`
