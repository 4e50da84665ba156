# A removal released a renumbered site

Superseded by [declared privacy IDs](../../privacy-ids.md).

`removal_releases_renumbered_site`, found by an independent tester (a model). After `data remove` of the old number, the new one trained on a second budget.

- **Cause.** Waiting names became unconfirmed when a meter of the ledger went missing, but not if the store already had a lost meter. A removal records one.
- **Fix.** They become unconfirmed whenever a meter first goes missing, unless `data confirm` has named them.
- **Cost.** Other forwarded sites that are not yet in the ledger at a removal need `data confirm` too.
- **Test.** `tests/learning/test_renumbered_sites.py::test_removal_of_a_site_does_not_release_its_successor`
