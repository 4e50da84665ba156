# A column that started with an unknown marker was dropped

`unknown_marker_drops_column`, found by an independent tester (a model). Release 0.3.0 has it too. A site with `#N/V` in its first rows was neither stored nor listed.

- **Cause.** The first rows made it a text column.
- **Fix.** A number in an ignored column that has a load's unit, or starts with error values or dashes, is an error that names the line.
- **Failed attempt.** Reading such columns as numbers renamed the sites of tables with a text column of `--`.
- **Cost.** Such a file is refused until the cells are emptied, or `--series` omits the column. So is a column such as `Alarm` with dashes and a later number, which looks the same.
- **Test.** `tests/history/test_column_roles.py::test_column_that_starts_with_an_unknown_marker_is_not_dropped`
