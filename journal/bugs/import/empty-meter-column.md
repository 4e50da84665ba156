# An empty `Zähler` column refused an export

`empty_meter_column_refuses_export`, found by an independent tester (a model). The error named no option.

- **Cause.** A test of all cells held for no cells, so the column named the sites.
- **Fix.** A name column needs a cell, and the error for a later empty one names `--name-column`.
- **Cost.** None.
- **Test.** `tests/history/test_unexplained_tables.py::test_ordinary_file_reads_like_a_clean_one`
