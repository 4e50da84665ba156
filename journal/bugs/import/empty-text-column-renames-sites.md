# A text column that starts empty renames the sites

Superseded by [column mappings](../../column-mappings.md), for what this entry says about headers and open cases.

`empty_text_column_renames_sites`, found by an independent tester (a model). Release 0.3.0 has it too. Two files of one meter gave `depot-7` and `depot-7 energy`.

- **Cause.** A column that is empty in the first 30 rows counted as a second column of readings, which puts the label in each name.
- **Fix.** An empty column is text if its header names a comment or a unit.
- **Failed attempt.** Including flags renamed the sites of tables whose flags are numeric and sparse.
- **Open.** Under another header it still counts as readings, and `--name` or `data rename` joins the two names. A scan of the whole file (only considered) does not help, because the column may be empty throughout. Omitting the label from every name would rename the stored series of all tables with a cost column.
- **Cost.** A table whose comment column always started empty now gives names without the label, and needs `data rename` once.
- **Test.** `tests/history/test_column_roles.py::test_text_column_that_starts_empty_renames_no_site`
