# A second table's readings got the first one's times

`second_table_gets_first_times`, found by an independent tester (a model). The tables were side by side, and the second lacked six hours.

- **Cause.** A second time column was compared only by date, in the first rows.
- **Fix.** A value column with its own time columns is compared with the row's time in every row, whatever the headers are.
- **Cost.** Such a file must be split. So must one whose two tables spell equal times differently.
- **Test.** `tests/history/test_unexplained_tables.py::test_second_table_keeps_its_times`
