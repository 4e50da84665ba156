# A gas meter after the first rows was stored as a load

`row_order_imports_gas_as_load`, found by an independent tester (a model). Release 0.3.0 has it too. Sorted by time, the same table was read correctly.

- **Cause.** The first 30 rows said only `electricity`, so the column was ignored.
- **Fix.** A column with a header such as `fuel` is read for every row, and its gas is left out.
- **Failed attempt.** Choosing the column by its cells left out sites whose `heating` was `Gas`. Taking any `type` column left out sites of the type `Production`.
- **Cost.** None.
- **Test.** `tests/history/test_column_roles.py::test_gas_after_the_first_rows_is_not_a_load`
