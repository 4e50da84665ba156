# A withdrawn document set its limits

Found by an independent tester (a model) as `withdrawn_document_raises_limit`. `line load` applied 900 MW from a document with `docStatus` A13.

- **Cause.** The readers of capacities and prices ignored the element.
- **Fix.** Both refuse every status but intermediate, final, active and estimated. A withdrawal does not say what applies instead, so it changes nothing, and the error says that an earlier revision's values stay.
- **A gap of that fix.** Only the client saw the withdrawal, so the earlier revision could be loaded again, over a lower limit that had replaced it. `line load` now sends each of the caller's directions a schedule that ended in 1970, with the next revision.
  Every release finds it invalid, and from cluster version 7 the direction keeps its revision for ever. A `withdrawn` field (considered only) would be ignored by release 0.5.0, which would then apply the steps.
- **Cost.** One log entry and 16 bytes for each direction and withdrawn document. It [awaits receipts](recovery-forgets-withdrawal.md).
- **Test.** `tests/reservations/simulation/test_withdrawn_documents.py`, `tests/client/test_limit_files.py::test_error_names_the_file_the_row_and_the_cause`, and `tests/history/test_publishers.py::test_entsoe_withdrawn_document_is_refused`
