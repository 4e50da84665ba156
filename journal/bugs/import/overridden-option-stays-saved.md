# A corrected unit did not reach the saved mapping

Found by an independent tester (a model). After `--unit kWh --replace`, the next month was stored with the saved kW.

- **Cause.** An override left no trace.
- **Fix.** It is recorded, and the next file without the option is refused until one value is saved. Saving the override instead would misread the regular export after a single exception.
- **Cost.** One more `--accept-mapping` after an override.
- **Test.** `tests/history/test_unexplained_tables.py::test_overridden_option_is_not_applied_again`
