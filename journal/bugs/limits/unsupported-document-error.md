# A document of offered capacity was said to have no capacities

`offered_capacity_has_wrong_error`, found by an independent tester (a model). Its type was A31.

- **Cause.** One message served every type but A61.
- **Fix.** The errors say that the type or the XML root is not supported, and name the one that is.
- **Cost.** None.
- **Test.** `tests/client/test_limit_files.py::test_error_names_the_file_the_row_and_the_cause`
