# One wrong reading hid a daily register

`daily_register_with_dropout_imported`, found by an independent tester (a model). A peak of 72 kW was stored as 1,167 kW.

- **Cause.** Every fall had to be a daily reset.
- **Fix.** Single low readings are left out, and most of the other falls must be daily resets.
- **Failed attempt.** Requiring at least one reset let a lifetime register with a low reading pass (`register_with_low_reading_imported`, found by another tester). The test after the one below shows it.
- **Cost and limits.** A register with as many wrong runs of readings as resets is not recognized.
- **Test.** `tests/history/test_misreads.py::test_daily_register_with_wrong_readings_is_refused`
