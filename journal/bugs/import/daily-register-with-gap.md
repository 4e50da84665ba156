# A daily register with a gap was stored as interval energy

`daily_register_with_gap_still_imported`, found by an independent tester (a model). Two missing rows were enough.

- **Cause.** The distance between resets was counted in readings, so one incomplete day disabled the check.
- **Fix.** It is counted in intervals, and a reset may be anywhere in a gap.
- **Limits.** A register that also falls between its resets needed [another fix](daily-register-with-dropout.md).
- **Test.** `tests/history/test_misreads.py::test_daily_register_with_a_gap_is_refused`
