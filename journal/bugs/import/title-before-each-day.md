# A title before each day's block refused an export

Found by an independent tester (a model). The titles were below the one header, or had German weekdays.

- **Cause.** Only lines above the header were titles, and only English calendar words were masked.
- **Fix.** The line below the header may be a title too, and a line that names only a period is skipped anywhere.
- **Cost.** None.
- **Test.** `tests/history/test_unexplained_tables.py::test_ordinary_file_reads_like_a_clean_one`
