# The refusal of a copy shows a site that another meter has its readings

Superseded by [declared privacy IDs](../../privacy-ids.md).

KT11, found by a review of the journal and documents (a model). A site that knew a day of a customer's readings could upload them to test whether the operator stored that customer.

- **Cause.** Uploads have the importer's duplicate check. The bug is open, and was given up after one attempt.
- **Failed attempt.** A forwarded copy was stored like any upload, and the name that uploaded last became unconfirmed. That [granted second budgets](stored-copy-second-budget.md) in three ways,
  which is worse, so it was undone.
- **Test.** `tests/learning/test_open_privacy_bugs.py::test_answer_to_a_site_does_not_depend_on_other_meters`, an expected failure.
