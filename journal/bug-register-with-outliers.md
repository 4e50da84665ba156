# A lifetime register with one high reading was imported as a load

Case `register_with_outliers_imported`, found by an independent tester (a model). A load of 72 kW was stored as 131,118 kW.

- **Cause.** A fall between a tenth of the total rise and that total was neither a correction nor a reset. An earlier fix had covered only a single low reading.
- **Fix.** The size of the falls no longer matters if there are over ten rises for each, and a typical rise is under 0.5% of the level.
- **Cost and limits.** A real load of that shape needs `--allow-rising`.
- **Test.** `tests/history/test_register_outliers.py`
