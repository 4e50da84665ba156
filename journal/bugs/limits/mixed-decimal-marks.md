# Mixed decimal marks multiplied a limit by 1,000

An independent tester (a model) found it by reading, and a test then reproduced it. Beside `275.5`, `350,250` was 350,250 MW.

- **Cause.** One row decided the mark of the whole file, and the other mark then grouped thousands.
- **Fix.** Such a number is an error, unless `--decimal` is given or a cell has both marks.
- **Cost.** A file with `1.200` and `275,5` now needs `--decimal comma`.
- **Test.** `tests/client/test_limit_files.py::test_error_names_the_file_the_row_and_the_cause`
