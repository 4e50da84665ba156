# An archive skipped the revision check

Found by an independent tester (a model) as `archive_skips_revision_check`. Revision 1 of a document, zipped with the next day's, replaced revision 2's 100 MW by 400 MW.

- **Cause.** A schedule had one document, and the reader sent none if a direction's rows had several.
- **Fix.** A schedule names all its documents. The leader checks each, and each gets a [tombstone](../../tombstones.md). Within an archive, only a document's highest revision is read.
- **Cost.** At most 400 documents for each direction and load. Before cluster version 7, all are checked, but only one is remembered.
- **Test.** `tests/client/test_limit_files.py::test_archive_names_every_document_and_omits_superseded_revisions`, and `tests/reservations/test_tombstones.py::test_repetition_returns_its_first_result_or_an_error_and_changes_nothing`
