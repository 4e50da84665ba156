# A repeated title with a date like 01.06.2026 refused an export

`dotted_date_in_title_refuses_export`, found by an independent tester (a model). The second title had too many cells.

- **Cause.** The date matched the pattern of a number, so the row was no title.
- **Fix.** Dates are excluded from that test.
- **Cost.** None.
- **Test.** `tests/history/test_unexplained_tables.py::test_ordinary_file_reads_like_a_clean_one`
