# The refusal of a copy showed a site that another meter had its readings

KT11, found by a review of the journal and documents (a model). A site that knew a day of a customer's readings could upload them to test whether the operator stored that customer.

- **Cause.** Uploads had the importer's duplicate check.
- **Fix.** A forwarded copy is stored like any upload, so the response and the digests are the same. Its name becomes unconfirmed, even if it has a ledger entry. The pair is recorded, so that later readings neither
  stop the original nor undo a confirmation.
- **Cost.** Only the operator sees a misconfigured site, which needs `data confirm` after its correction. Of two sites with equal readings, the later upload counts as the copy. Release 0.3.0 ignores the new
  table, so after a rollback a copy that has a ledger entry trains.
- **Tests.** `tests/learning/test_open_privacy_bugs.py::test_answer_to_a_site_does_not_depend_on_other_meters`, `tests/learning/test_forwarded_copies.py`
