# A withdrawn document set its limits

Found by an independent tester (a model) as `withdrawn_document_raises_limit`. `line load` applied 900 MW from a document with `docStatus` A13.

- **Cause.** The readers of capacities and prices ignored the element.
- **Fix.** Both refuse every status but intermediate, final, active and estimated. A withdrawal does not say what applies instead, so it changes nothing, and the error says that an earlier revision's values stay.
- **Cost.** None.
- **Test.** `tests/client/test_limit_files.py::test_error_names_the_file_the_row_and_the_cause`, and `tests/history/test_publishers.py::test_entsoe_withdrawn_document_is_refused`
