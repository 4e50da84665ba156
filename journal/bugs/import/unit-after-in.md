# `Verbrauch (in kWh)` had no unit

`unit_after_in_is_not_read`, found by an independent tester (a model). The import asked for `--unit`.

- **Cause.** `in` was accepted only outside brackets.
- **Fix.** It is accepted inside them.
- **Cost.** None.
- **Test.** `tests/history/test_unexplained_tables.py::test_ordinary_file_reads_like_a_clean_one`
