# Rows with one separator fewer refused an export

`empty_trailing_cell_refuses_export`, found by an independent tester (a model). The error was `line 98 has 5 cells, expected 6`.

- **Cause.** Arrow requires one cell count of all rows.
- **Fix.** A row that differs only in empty cells at its end is parsed separately, and put back at its line.
- **Cost.** Such rows are parsed in Python, and held in memory until their batch.
- **Test.** `tests/history/test_unexplained_tables.py::test_ordinary_file_reads_like_a_clean_one`
