# A lifetime register with one high reading was imported as a load

Case `register_with_outliers_imported`, found by an independent tester (a model). A load of 72 kW was stored as 131,118 kW.

- **Cause.** A fall between a tenth of the total rise and that total was neither a correction nor a reset. An earlier fix had covered only a single low reading.
- **Fix.** The size of the falls no longer matters if there are over ten rises for each, a typical rise is under 1% of the level, and the rises cross their own range less than three times.
- **Failed attempt.** Comparing the rises with the level instead refused a large load that ramps up repeatedly (`ramping_load_is_refused`), and missed a new meter (`new_register_with_wrong_reading_is_load`). A second independent tester (a model) found both. Using only the range of all values missed `mostly_idle_register_is_load` and refused `short_ramping_load_is_refused`, which a third found.
- **Cost and limits.** A real load of that shape needs `--allow-rising`. Short registers needed [another fix](short-register-is-load.md).
- **Test.** `tests/history/test_register_outliers.py`
