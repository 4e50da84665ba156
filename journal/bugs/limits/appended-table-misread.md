# An appended table was read with the first one's columns

An independent tester (a model) found it by reading, and a test then reproduced it. Under a second header with `limit_kw`, 5 kW was read as 5 MW.

- **Cause.** Any row with `start` in its start column was skipped.
- **Fix.** A repeated header defines the columns from there on, and must have all five.
- **Cost.** None.
- **Test.** `tests/client/test_limit_files.py::test_error_names_the_file_the_row_and_the_cause`, and `test_forms_of_a_file_give_the_same_steps`
