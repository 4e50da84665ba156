# Restoring current backups refunded a budget

`training/restored_backups_refund_budget` and KT3, found by an independent tester (a model). One operator and the round log were restored from old backups, and nine operators from current ones. The site trained twice.

- **Cause.** Backups omitted `rounds/signed.json`, which has the receipts for the other operators' ledgers.
- **Fix.** Backups include it. The restart rule already allows for an old copy of that file.
- **What no fix can cover.** If every backup precedes the site's start, no stored byte differs from those of an alliance in which the site never trained.
  Such an operator must either train the site again or train no new site. Backups that 0.3.0 made have no receipts.
- **Test.** `tests/learning/test_restored_budget.py::test_restored_operator_keeps_its_receipts_and_reports_no_figure`
- **Case.** It needed a figure for the spent budget, which the restored operator now reports as unknown. Its replacement accepts that, fails on a lower figure, and requires that the operator has its site and contributes to five published rounds.
  Release 0.3.0 trains the site in 10 rounds; now it trains in 5, and the budget was still unknown at the end of the run.
