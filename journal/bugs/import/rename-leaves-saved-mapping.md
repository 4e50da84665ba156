# The next file recreated a renamed series

Found by an independent tester (a model). One meter had two series after `data rename`.

- **Cause.** The saved mapping kept the old name.
- **Fix.** The same transaction renames it in all mappings without a name column.
- **Cost.** None.
- **Test.** `tests/history/test_unexplained_tables.py::test_renamed_series_continues_under_its_new_name`
