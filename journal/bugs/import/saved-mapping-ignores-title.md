# A saved mapping appended another meter's feed-in to a load

`saved_mapping_ignores_title`, found by an independent tester (a model). Two exports differed only in their titles.

- **Cause.** Only the header row was compared.
- **Fix.** Each series keeps the words of its titles; see [the decision](../../table-sources.md).
- **Cost.** A replaced word in a title needs `--name` once.
- **Test.** `tests/history/test_unexplained_tables.py::test_title_of_another_meter_needs_a_name`
