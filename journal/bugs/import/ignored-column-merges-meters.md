# Two meters became one series

`metering_point_column_merges_meters`, found by an independent tester (a model). Their IDs were in a column `Zählpunkt`, `EAN` or `Marktlokation`.

- **Cause.** A column with an unknown header was not read.
- **Fix.** Such columns are read in every row, and compared within a file and with the series' earlier files; see [the decision](../../table-sources.md).
- **Cost.** A status under an unknown header that changes once and never back needs an option.
- **Test.** `tests/history/test_unexplained_tables.py::test_ignored_column_merges_no_meters`
