# A short register with a wrong reading is imported as a load (open)

Case `short_register_is_load`, found on real processes by an independent tester (a model). Release 0.3.0 has it too.

- **Cause.** The [rule for wrong readings](bug-register-with-outliers.md) needs a level of 100 typical rises, so that two steep ramps pass as a load.
- **Not attempted.** Refusing both shapes, for which `--allow-rising` exists.
- **Test.** `tests/history/test_register_outliers.py::test_short_register_with_a_wrong_reading_is_cumulative`, an expected failure.
